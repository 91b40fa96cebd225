#!/usr/bin/env python3
"""A forced successor keeps an index whose deletion it had missed, and the index lacks its last acknowledged writes.

Promise: an index that one leader deleted and a later one wrote in "stays, with all its documents" (catalog.md).
Steps: cut west off. Home acknowledges a document and the deletion of its index, which east confirms. West, which reaches neither, is promoted
with force and writes to the index. Heal, and put the group on west again.
Expected: the deletion stands, or the index has all three documents.
--control leaves out the deletion.
"""
import time

from scenarios import IS_CONTROL, REGIONS, isolate_region, read_sources, require_condition, run_case, wait_for_leader, wait_for_merge

from common import Cluster, call_api, wait_until


def check_forced_successor(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 1})
    wait_until(lambda: read_sources(west, "orders") and read_sources(east, "orders"), 30, "the followers have the index")
    isolate_region(cluster, "west")
    call_api(home, "PUT", "/orders/_doc/tail", {"n": 2})
    require_condition(len(read_sources(east, "orders")) == 2, "east has both documents")
    if not IS_CONTROL:
        call_api(home, "DELETE", "/orders")
    time.sleep(3)
    call_api(west, "POST", "/_failover/promote?force=true")
    wait_for_leader(west)
    call_api(west, "PUT", "/orders/_doc/later", {"n": 3})
    cluster.run_command("heal")
    wait_for_merge(west)
    call_api(west, "PUT", "/_failover/group", {"clusters": list(REGIONS)})
    ids = sorted(read_sources(west, "orders"))
    return ids not in (["later"], ["later", "shared", "tail"]), f"complete reads of orders have {ids}"


run_case(check_forced_successor)
