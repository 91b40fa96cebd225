"""Faults of single nodes, links and zones."""
import asyncio
import signal

from cluster import REGIONS
from http_client import wait_until
from run import Run


async def restart_node(run: Run, region: str, role: str, signal_number: int, down_seconds: float) -> None:
    name = await run.select_target(region, role)
    run.begin_fault()
    await run.cluster.stop_nodes([name], signal_number)
    await asyncio.sleep(down_seconds)
    run.end_fault()
    await run.cluster.run_command("start", name)


async def pause_node(run: Run, region: str, role: str, stopped_seconds: float, running_seconds: float, repeat_count: int) -> None:
    name = await run.select_target(region, role)
    run.begin_fault()
    for _ in range(repeat_count):
        run.cluster.send_signal([name], signal.SIGSTOP)
        try:
            await asyncio.sleep(stopped_seconds)
        finally:
            run.cluster.send_signal([name], signal.SIGCONT)
        await asyncio.sleep(running_seconds)


async def delay_fsync(run: Run, region: str, role: str, delay_ms: int, seconds: float) -> None:
    name = await run.select_target(region, role)
    run.begin_fault()
    run.cluster.set_fsync_delay(name, delay_ms)
    try:
        await asyncio.sleep(seconds)
    finally:
        run.cluster.set_fsync_delay(name, 0)


async def restart_nodes_in_turn(run: Run, region: str) -> None:
    run.begin_fault()
    for name in run.cluster.list_nodes(region):
        await run.exclude_nodes([name])
        await run.cluster.stop_nodes([name], signal.SIGTERM)
        await run.cluster.run_command("start", name)
        await wait_until(lambda: run.cluster.is_green(name), 120, f"{name} is green")
        run.cluster.excluded_nodes.discard(name)


async def stop_two_controllers(run: Run, region: str, is_paused: bool) -> None:
    names = run.cluster.list_nodes(region)[:2]
    await run.exclude_nodes(names)
    run.begin_fault()
    if is_paused:
        run.cluster.send_signal(names, signal.SIGSTOP)
    else:
        await run.cluster.stop_nodes(names, signal.SIGKILL)
    await asyncio.sleep(25)
    run.end_fault()
    if is_paused:
        run.cluster.send_signal(names, signal.SIGCONT)
    else:
        for name in names:
            await run.cluster.run_command("start", name)


async def hold_partitions(run: Run, partitions: list[tuple[str, ...]], seconds: float) -> None:
    """The fault dates from the last partition, so list the one that matters last."""
    for arguments in partitions:
        await run.cluster.run_command("partition", *arguments)
    run.begin_fault()
    await asyncio.sleep(seconds)
    await run.cluster.run_command("heal")


async def isolate_zone(run: Run, region: str, is_staged: bool) -> None:
    """Cuts the Raft leader's zone off from all regions: at once, or in stages of a few seconds that end with its own region."""
    zone = run.cluster.members[await run.cluster.get_raft_leader(region)]["zone"]
    await run.exclude_nodes([name for name in run.cluster.list_nodes(region) if run.cluster.members[name]["zone"] == zone])
    partitions = [(zone, other) for other in sorted(REGIONS, key=lambda other: other == region)]
    if not is_staged:
        await asyncio.gather(*(run.cluster.run_command("partition", *arguments) for arguments in partitions))
    await hold_partitions(run, partitions if is_staged else [], 12)


async def block_one_direction(run: Run, region: str) -> None:
    """Blocks what a data primary sends to one other node that is no controller. Neither end gets client requests."""
    name = await run.select_target(region, "data")
    peer = next(other for other in run.cluster.list_nodes(region)[3:] if other != name)
    await run.exclude_nodes([peer])
    await hold_partitions(run, [(name, peer, "--one-way")], 20)


async def block_coordinator_link(run: Run, region: str) -> None:
    """As block_one_direction, but the other end still gets client requests."""
    name = await run.select_target(region, "data")
    await hold_partitions(run, [(name, next(other for other in run.cluster.list_nodes(region)[3:] if other != name), "--one-way")], 20)
