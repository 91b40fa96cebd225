#!/usr/bin/env python3
"""After an upgrade, the tombstone that 0.4.0 has left in a hidden index voids an acknowledged put at the next switchover.

Promise: in a merge the higher external version wins (documents.md), also during a rolling upgrade.
Steps: on 0.4.0, cut home off. Home acknowledges the version 4 in a new index, which the successor creates too. Heal. Delete the document with the
same version, await its erasure, and put the version 5. Upgrade the successor and home, so that the third region holds the feature level at 4.
Switch over to home. Then repeat known-16 with the third region as the former leader, so that 0.4.0 offers its tail and follows the join.
Expected: the version 5, and the put before the refused one, in every region.
--control puts the version 6 instead, and leaves the refused put out.
"""
from __future__ import annotations

import os

import common
from common import Cluster, call_api, wait_until
from faults import skip_case
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, require_condition, run_case, wait_for_leader, wait_for_merge

CURRENT_LAUNCHER = common.LAUNCHER
common.LAUNCHER = PREVIOUS_LAUNCHER = os.environ.get("CONVOY_LEVEL_4_RELEASE") or skip_case("set CONVOY_LEVEL_4_RELEASE to the launcher of 0.4.0")


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/other/_doc/1?version=1&version_type=external", {"status": "ordered"})
    for port in (east, west):
        read_sources(port, "other")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders/_doc/1?version=4&version_type=external", {"status": "packed"})
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders")
    cluster.run_command("heal")
    wait_for_merge(leader)
    require_condition(read_sources(leader, "orders"), "the indices are merged")
    call_api(leader, "DELETE", "/orders/_doc/1?version=4&version_type=external_gte")
    wait_until(lambda: any(shard.get("hidden") for shard in call_api(leader, "GET", "/orders/_erasure")["shards"]), 90, "the hidden index has the tombstone")
    call_api(leader, "PUT", f"/orders/_doc/1?version={6 if IS_CONTROL else 5}&version_type=external", {"status": "delivered"})
    for port in (home, east, west):
        read_sources(port, "orders")
    successor_name, old_name, old_port = ("west", "east", east) if leader == west else ("east", "west", west)
    # All stop at once, because a leader of 0.4.0 would join the hidden index again when another region restarts.
    for name in ("home", old_name, successor_name):
        cluster.run_command("kill", name + "-0")
    for name, launcher in ((successor_name, CURRENT_LAUNCHER), ("home", CURRENT_LAUNCHER), (old_name, PREVIOUS_LAUNCHER)):
        common.LAUNCHER = launcher
        cluster.run_command("start", name + "-0")
    promote_region(home)
    wait_for_merge(home)
    orders = [read_sources(port, "orders").get("1") for port in (home, east, west)]

    promote_region(old_port)
    wait_for_merge(old_port)
    isolate_region(cluster, old_name)
    call_api(old_port, "PUT", "/other/_doc/1?version=10&version_type=external", {"status": "shipped"})
    leader = wait_for_leader(home, leader)
    call_api(leader, "PUT", "/other/_doc/1", {"status": "corrected"})
    if not IS_CONTROL:
        call_api(leader, "PUT", "/other/_doc/1?version=5&version_type=external", {"status": "packed"})
    cluster.run_command("heal")
    wait_for_merge(leader)
    require_condition(call_api(leader, "GET", "/_cluster/upgrade")["feature_level"] == 4, "the feature level is still 4")
    sources = [read_sources(port, "other").get("1") for port in (home, east, west)]
    return orders != [{"status": "delivered"}] * 3 or sources != [{"status": "corrected"}] * 3, (
        f"after the switchover the regions have {orders}, and after the refused put {sources}")


run_case(run_scenario)
