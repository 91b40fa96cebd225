"""Faults of whole regions and object stores, switchovers and rollovers."""
import asyncio
import collections

from cluster import REGIONS
from http_client import get_time, send_request
from node_faults import hold_partitions
from run import Run


async def roll_streams_over(run: Run) -> None:
    start = get_time()
    statuses = await asyncio.gather(*(send_request(run.cluster.get_port(run.load.write_region), "POST", f"/{stream}/_rollover")
                                      for stream in run.load.streams))
    run.notes["rollovers"] = {"seconds": round(get_time() - start, 1), **collections.Counter(str(status) for status, _ in statuses)}


async def run_rollovers(run: Run) -> None:
    run.begin_fault()
    await roll_streams_over(run)
    await asyncio.sleep(5)


async def stop_store(run: Run, is_paused: bool) -> None:
    run.begin_fault()
    await run.cluster.run_command("pause" if is_paused else "kill", "home-store")
    await asyncio.sleep(2)
    await roll_streams_over(run)
    await asyncio.sleep(12)
    run.end_fault()
    await run.cluster.run_command("resume" if is_paused else "start", "home-store")


async def stop_region(run: Run, region: str, signal_number: int, down_seconds: float) -> None:
    """The region's own clients are measured again from the moment at which all its nodes answer HTTP."""
    names = run.cluster.list_nodes(region)
    if region != run.load.write_region:
        await run.exclude_nodes(names)
    run.begin_fault()
    run.cluster.excluded_nodes.update(names)
    await run.cluster.stop_nodes(names, signal_number)
    await asyncio.sleep(down_seconds)
    run.end_fault()
    await run.cluster.run_command("start", region)
    run.notes["http_after_s"] = round(get_time() - run.start, 1)
    run.cluster.excluded_nodes.difference_update(names)


async def isolate_region(run: Run, region: str, seconds: float) -> None:
    """The region's clients stay connected to it."""
    await hold_partitions(run, [(region, other) for other in REGIONS if other != region], seconds)


async def switch_over(run: Run, *regions: str) -> None:
    run.begin_fault()
    for region in regions:
        start = get_time()
        status, _ = await send_request(run.cluster.get_port(region), "POST", "/_failover/promote", timeout=60)
        run.notes.setdefault("promotions", []).append({"status": status, "seconds": round(get_time() - start, 1)})
        await asyncio.sleep(10)
