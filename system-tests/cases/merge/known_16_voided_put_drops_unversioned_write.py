#!/usr/bin/env python3
"""A merge voids a put with a stale external version, and loses the acknowledged unversioned put before it.

Promise: a document ends as if the operations of both leaders had run in origin order, and a displaced version goes to convoy-conflicts.
Steps: cut home off. Home acknowledges the external version 10. The successor acknowledges a put without a version, and then the
external version 5, which is stale in origin order. Heal.
Expected: the successor's unversioned put, in the index or at least in convoy-conflicts. Actual: home's earlier put, and no entry.
--control leaves the version 5 out.
"""
from __future__ import annotations

from common import Cluster, call_api
from scenarios import IS_CONTROL, isolate_region, list_conflict_sources, read_sources, run_case, wait_for_leader, wait_for_merge


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/1?version=1&version_type=external", {"status": "ordered"})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders/_doc/1?version=10&version_type=external", {"status": "shipped"})
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/1", {"status": "corrected"})
    if not IS_CONTROL:
        call_api(leader, "PUT", "/orders/_doc/1?version=5&version_type=external", {"status": "packed"})
    cluster.run_command("heal")
    wait_for_merge(leader)
    sources = [read_sources(port, "orders").get("1") for port in (home, east, west)]
    conflicts = list_conflict_sources(leader)
    is_kept = sources == [{"status": "corrected"}] * 3 or any("corrected" in source for source in conflicts)
    return not is_kept, f"the regions have {sources}; the conflict entries have {conflicts}"


run_case(run_scenario)
