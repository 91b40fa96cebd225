#!/usr/bin/env python3
"""A tail's noop update voids the successor's put of the same version with `external_gte`.

Promise: an update that answers `noop` keeps `_version`, and `external_gte` accepts an equal one (documents.md).
Steps: every region has the version 4 of an id. Cut home off. Home answers an update with `noop`. The successor acknowledges another source as the version 4. Heal.
Expected: the successor's source. Actual: the first one, and no conflict entry.
--control leaves the update out.
"""
from __future__ import annotations

from common import Cluster, call_api
from scenarios import IS_CONTROL, isolate_region, list_conflict_sources, read_sources, require_condition, run_case, wait_for_leader, wait_for_merge

VERSIONED_PATH = "/orders/_doc/1?version=4&version_type=external_gte"


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", VERSIONED_PATH, {"status": "packed"})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    if not IS_CONTROL:
        require_condition(call_api(home, "POST", "/orders/_update/1", {"doc": {"status": "packed"}})["result"] == "noop", "the update is a noop")
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", VERSIONED_PATH, {"status": "delivered"})
    cluster.run_command("heal")
    wait_for_merge(leader)
    sources = [read_sources(port, "orders").get("1") for port in (home, east, west)]
    return sources != [{"status": "delivered"}] * 3, f"the regions have {sources}; the conflict entries have {list_conflict_sources(leader)}"


run_case(run_scenario)
