#!/usr/bin/env python3
"""A merge drops a tail's acknowledged put without a conflict entry, if it repeated its id's version with `external_gte`.

Promise: a displaced version gets no entry only "if it has an external version and loses to another one" (tail-recovery.md).
Steps: put version 3. Cut home off. Home acknowledges another source as version 3 with external_gte. The successor puts without a version. Heal.
Expected: home's last source is in convoy-conflicts. Actual: it is nowhere.
--control gives the tail's put version 4.
"""
from __future__ import annotations

from common import Cluster, call_api
from scenarios import IS_CONTROL, isolate_region, list_conflict_sources, read_sources, run_case, wait_for_leader, wait_for_merge


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/1?version=3&version_type=external_gte", {"status": "packed"})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", f"/orders/_doc/1?version={4 if IS_CONTROL else 3}&version_type=external_gte", {"status": "loaded"})
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/1", {"status": "cancelled"})
    cluster.run_command("heal")
    wait_for_merge(leader)
    conflicts = list_conflict_sources(leader)
    return not any("loaded" in source for source in conflicts), f"the document is {read_sources(leader, 'orders')['1']}; the conflict entries have {conflicts}"


run_case(run_scenario)
