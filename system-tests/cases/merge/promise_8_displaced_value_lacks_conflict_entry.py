#!/usr/bin/env python3
"""A merge drops a tail's acknowledged value without a conflict entry, if the successor has updated that field to an object.

Promise: "Before a join displaces a version, it writes that version to the data stream convoy-conflicts" (tail-recovery.md).
Steps: cut home off. Home acknowledges an update that sets the new field `address` to a text. The successor sets it to an object. Heal.
Expected: the text is in convoy-conflicts. Actual: it is nowhere.
--control has the successor set another text.
"""
from __future__ import annotations

from common import Cluster, call_api
from scenarios import IS_CONTROL, isolate_region, list_conflict_sources, read_sources, run_case, wait_for_leader, wait_for_merge


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/1", {"status": "packed"})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    call_api(home, "POST", "/orders/_update/1", {"doc": {"address": "Pier 7"}})
    leader = wait_for_leader(east, west)
    call_api(leader, "POST", "/orders/_update/1", {"doc": {"address": "Bergen" if IS_CONTROL else {"city": "Bergen"}}})
    cluster.run_command("heal")
    wait_for_merge(leader)
    conflicts = list_conflict_sources(leader)
    return not any("Pier 7" in source for source in conflicts), f"the document is {read_sources(leader, 'orders')['1']}; the conflict entries have {conflicts}"


run_case(run_scenario)
