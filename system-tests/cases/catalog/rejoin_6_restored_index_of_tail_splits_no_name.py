#!/usr/bin/env python3
"""After one automatic failover, complete reads of a name lack the writes to a restored index that the merge has renamed.

Promise: outages alone, within a group, cause no falsely complete read (failover.md), and a read of a split name is incomplete (catalog.md).
Steps: delete `orders`, and cut home off. Home undeletes `orders`, and acknowledges a new document in it. The successor's first write
creates `orders`. Heal.
Expected: a search of `orders` with max_staleness=0 has that document, or gets 503. Actual: it gets 200 without it, and health is green.
--control undeletes `orders` before the partition.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, isolate_region, read_sources, run_case, wait_for_leader, wait_for_merge
from snapshots import restore_target


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/restored", {"n": 0})
    call_api(home, "DELETE", "/orders")
    wait_until(lambda: call_api(home, "GET", "/_snapshot/deleted/orders")["snapshots"][0]["state"] == "SUCCESS", 60, "the snapshot is stored")
    if IS_CONTROL:
        restore_target(home, "deleted", "orders")
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    if not IS_CONTROL:
        restore_target(home, "deleted", "orders")
    call_api(home, "PUT", "/orders/_doc/tail", {"n": 1})
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/later", {"n": 2})
    cluster.run_command("heal")
    wait_for_merge(leader)
    all_ids = sorted(read_sources(leader, "orders*"))
    status, response = send_request(leader, "GET", "/orders/_search?max_staleness=0")
    ids = sorted(hit["_id"] for hit in response.get("hits", {}).get("hits", []))
    health = call_api(leader, "GET", "/_cluster/health")["status"]
    return status == 200 and "tail" not in ids, f"a search of orders got {status} with {ids}, and one of orders* has {all_ids}; health is {health}"


run_case(run_scenario)
