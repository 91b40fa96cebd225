#!/usr/bin/env python3
"""Promise: the shards of a follower that has lost two of three nodes wait, and the third keeps running.

Steps: create 36 indices of one shard in two regions of three nodes, with heaps of 512 MiB to shorten the
run. Kill east-1 and east-2. On the leader, write
600 MiB of log records to the indices whose follower primary is east-0. The control kills only east-2.
Expected: east-0 stops pulling what it cannot commit, and keeps running.
Actual: it pulls 16 MiB per leader node every 10 s and exits with OutOfMemoryError.
"""
import time

from _memory import (
    IS_CONTROL,
    MIB,
    build_random_bulk,
    check_survival,
    count_heap_errors,
    create_index,
    list_placements,
    run_case,
    wait_until_green,
    write_bulk,
)

from common import call_api, log_message, send_request, wait_until

INDEX_COUNT = 36
RECORD_BYTES = 560_000


def run_scenario(cluster):
    port, follower_port = cluster.get_port("home-0"), cluster.get_port("east-0")
    for number in range(INDEX_COUNT):
        create_index(port, f"logs-{number}")
        call_api(port, "POST", f"/logs-{number}/_doc", {})
    wait_until(lambda: send_request(follower_port, "GET", "/logs-*/_count")[1].get("count") == INDEX_COUNT, 60, "the follower has every index")
    wait_until_green(follower_port)
    cluster.run_command("kill", "east-2")
    time.sleep(6)
    indices = [name for name, (primary, _) in list_placements(follower_port).items() if primary == "east-0" and name.startswith("logs-")]
    leader_placements = list_placements(port)
    log_message("leader primaries of the selected indices:", sorted(leader_placements[name][0] for name in indices))
    if not IS_CONTROL:
        cluster.run_command("kill", "east-1")
    start, bulk_count = time.monotonic(), 0
    while bulk_count < 600 * MIB // RECORD_BYTES and not count_heap_errors(cluster):
        if not write_bulk(port, indices[bulk_count % len(indices)], build_random_bulk(RECORD_BYTES)):
            raise RuntimeError(f"bulk {bulk_count} failed on the leader")
        bulk_count += 1
    log_message(bulk_count, "bulks stored")

    def has_caught_up():
        return IS_CONTROL and send_request(follower_port, "GET", "/logs-*/_count")[1].get("count", 0) >= INDEX_COUNT + 10 * bulk_count

    wait_until(lambda: count_heap_errors(cluster) or has_caught_up(), max(30, start + 150 - time.monotonic()))
    return check_survival(cluster, f"{bulk_count} bulks to {len(indices)} shards, observed for {time.monotonic() - start:.0f} s", 0)


run_case(run_scenario, region_count=2, node_count=3, heap_mib=512)
