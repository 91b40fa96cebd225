#!/usr/bin/env python3
"""Measures what the clients of healthy nodes see during one fault at a time, and checks their history.

Usage: CONVOY=bin/convoy BASE_PORT=16000 measure_faults.py [--list] [--table FILE] [NAME_OR_GLOB ...]
It starts three regions of six nodes (200 ports, about 9 GB of memory), and prints one JSON line per fault on standard
output and a Markdown table on standard error. It needs Python 3.11 and a C compiler.
Exit status: 0, 1 if a write was lost or an answer was wrong, 2 on a setup error.

The load is open-loop. Each second it sends 10 bulks without ids and 10 with ids to the cluster whose
/_failover/writable answers 200, and to each region 20 plain searches and 20 with max_staleness=2s. A bulk has one event for each of 48
streams, and timeout=30s. A failed bulk with ids is retried after 1, 2, 4 and then 8 s, with jitter.
Nodes that a fault affects get no requests until they are green again.

Fields: stall_s is the longest time from the sending of a bulk until that bulk or a later one of its kind was acknowledged in full.
p99_s is the p99 latency of the worst second. normal_after_s is the time from the fault to the end of the last request that
failed or took over 1 s. repaired_after_s is the time at which the fault was undone.
"""
import argparse
import asyncio
import fnmatch
import gc
import json
import pathlib
import signal
import sys
import traceback
from collections.abc import Callable
from typing import Any

from cluster import Cluster, FSYNC_HANG, REGIONS, create_streams, start_cluster
from history import create_history
from http_client import Json, get_time, log_message, wait_until
from load import Load
from node_faults import block_coordinator_link, block_one_direction, delay_fsync, isolate_zone, pause_node, restart_node, restart_nodes_in_turn, stop_two_controllers
from region_faults import isolate_region, run_rollovers, stop_region, stop_store, switch_over
from report import SLOW_SECONDS, format_table, summarize_requests
from run import Run
from soak import run_soak
from verification import verify_history

BASELINE_SECONDS = 15
Fault = tuple[Any, ...]  # A coroutine function, and its arguments after the Run.


async def run_baseline(run: Run) -> None:
    """Notes the cores that the load takes, to show whether earlier faults have left it more expensive."""
    run.begin_fault()
    before = {region: run.cluster.read_cpu_seconds(region) for region in REGIONS}
    await asyncio.sleep(BASELINE_SECONDS)
    run.notes["cores"] = {region: round((run.cluster.read_cpu_seconds(region) - before[region]) / BASELINE_SECONDS, 3) for region in REGIONS}


def build_faults() -> dict[str, Fault]:
    faults = {"baseline": (run_baseline,), "rollover_all": (run_rollovers,)}
    for label, region, role in (("primary", "home", "data"), ("raft_leader", "home", "raft"),
                                ("follower_node", "east", "data"), ("follower_raft_leader", "east", "raft")):
        faults[label + "_kill"] = (restart_node, region, role, signal.SIGKILL, 4)
        faults[label + "_restart"] = (restart_node, region, role, signal.SIGTERM, 0)
        faults[label + "_pause_10s"] = (pause_node, region, role, 10, 0, 1)
        faults[label + "_pause_1s_repeated"] = (pause_node, region, role, 1, 1, 8)
        faults[label + "_throttled"] = (pause_node, region, role, 0.45, 0.05, 40)
        faults[label + "_slow_disk"] = (delay_fsync, region, role, 500, 15)
        faults[label + "_hung_disk"] = (delay_fsync, region, role, FSYNC_HANG, 20)
    for region in ("home", "east"):
        faults[region + "_rolling_restart"] = (restart_nodes_in_turn, region)
        faults[region + "_two_controllers_killed"] = (stop_two_controllers, region, False)
        faults[region + "_two_controllers_paused"] = (stop_two_controllers, region, True)
        faults[region + "_zone_partition"] = (isolate_zone, region, True)
        faults[region + "_zone_partition_at_once"] = (isolate_zone, region, False)
        faults[region + "_one_way_link"] = (block_one_direction, region)
        faults[region + "_one_way_link_with_clients"] = (block_coordinator_link, region)
        faults[region + "_full_restart"] = (stop_region, region, signal.SIGTERM, 0)
    return {**faults, "store_killed": (stop_store, False), "store_hung": (stop_store, True),
            "switchover": (switch_over, "east"), "switchover_and_back": (switch_over, "east", "home"),
            "east_killed": (stop_region, "east", signal.SIGKILL, 20), "east_cut_off": (isolate_region, "east", 20),
            "home_killed": (stop_region, "home", signal.SIGKILL, 30), "home_cut_off": (isolate_region, "home", 30),
            "home_cut_off_5s": (isolate_region, "home", 5), "soak": (run_soak,)}


async def measure_fault(cluster: Cluster, load: Load, name: str, function: Callable[..., Any], *arguments: Any, recovery_timeout: float = 240) -> Json:
    run = Run(cluster, load)
    log_message("fault", name)
    generation_count = await cluster.count_generations(load.write_region)
    await function(run, *arguments)
    repaired_at = run.repaired_at or get_time()
    is_recovered = await wait_until(cluster.is_normal, recovery_timeout)
    green_at = get_time()
    cluster.excluded_nodes.clear()

    async def is_load_normal() -> bool:
        now = get_time()
        return now > green_at + 3 and not any(
            (request.end or now) > now - 3 and (request.error or (request.end or now) - request.start > SLOW_SECONDS) for request in load.requests)
    await wait_until(is_load_normal, 45)
    end, bulks = get_time(), load.bulks[run.first_bulk:]
    await asyncio.sleep(0.5)
    finished_bulks = [bulk for bulk in bulks if bulk.start < end - SLOW_SECONDS]
    result = {"fault": name, **run.notes, "repaired_after_s": round(repaired_at - run.start, 1),
              "green_after_s": round(green_at - run.start, 1) if is_recovered else None, "leader_after": load.write_region,
              "generations": [generation_count, await cluster.count_generations(load.write_region)],
              **summarize_requests(load, run.start, end), "unverified": await verify_history(load, finished_bulks),
              "acknowledged_events": sum(value is not None for bulk in bulks for value in bulk.acknowledged_at.values()),
              "checked_searches": load.checked_count, "violation_count": len(load.violations), "violations": load.violations[:8]}
    load.violations, load.checked_count = [], 0
    load.requests = [request for request in load.requests if request.end is None]
    print(json.dumps(result), flush=True)
    return result


async def measure_faults(options: argparse.Namespace, faults: list[tuple[str, Fault]]) -> int:
    results = []
    asyncio.get_running_loop().add_signal_handler(signal.SIGTERM, asyncio.current_task().cancel)
    async with start_cluster(options.nodes, options.directory) as cluster:
        if options.directory:
            await cluster.restore_leader()
        await create_streams(cluster, options.streams)
        await create_history(cluster, options.streams, options.generations)
        load = Load(cluster, options.streams, min(48, options.streams), options.rate, options.rate)
        await asyncio.sleep(options.warm_up)
        for name, (function, *arguments) in faults:
            if load.write_region != "home":
                await cluster.promote_region("home")
                await asyncio.sleep(5)
            results.append(await measure_fault(cluster, load, name, function, *arguments))
        load.is_running = False
    print(format_table(results), file=sys.stderr)
    return int(any(result["violation_count"] for result in results))


def run_main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("patterns", nargs="*", default=["*"], metavar="NAME_OR_GLOB")
    parser.add_argument("--list", action="store_true", help="print the names of the faults")
    parser.add_argument("--table", metavar="FILE", help="print the table of the JSON lines in FILE")
    parser.add_argument("--nodes", type=int, default=6, help="nodes per region; faults of single nodes need at least 5")
    parser.add_argument("--streams", type=int, default=48)
    parser.add_argument("--generations", type=int, default=1, help="backing indices per stream before the first fault")
    parser.add_argument("--rate", type=int, default=20, help="bulks per second, and searches per second of each kind and region")
    parser.add_argument("--warm-up", type=float, default=40, metavar="SECONDS")
    parser.add_argument("--directory", help="reuse this cluster directory, and leave the cluster running")
    options, faults = parser.parse_args(), build_faults()
    if options.list or options.table:
        print("\n".join(faults) if options.list else format_table(map(json.loads, pathlib.Path(options.table).read_text().splitlines())))
        return 0
    gc.disable()
    try:
        selected = [(name, faults[name]) for pattern in options.patterns for name in fnmatch.filter(faults, pattern) or [pattern]]
        return asyncio.run(measure_faults(options, selected))
    except (Exception, KeyboardInterrupt, asyncio.CancelledError):
        traceback.print_exc()
        return 2


if __name__ == "__main__":
    sys.exit(run_main())
