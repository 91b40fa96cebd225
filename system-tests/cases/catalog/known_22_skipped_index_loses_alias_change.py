#!/usr/bin/env python3
"""An acknowledged alias change that a live follower has mirrored is lost, because that follower has a local index of the target's name.

Promise: after a failover "no cluster drops" the changes that it holds (catalog.md, Merging catalogs).
Steps: three regions without a group. East has a local `plain`, and west follows home's `plain`. Cut west off. Home adds `plain` to the
alias `current` and changes one of its settings, and east mirrors that catalog. Kill home, promote east, heal, and accept the loss of home.
Expected: the alias reads home's document, and its index has the setting. Actual: the alias is missing, and the setting has its former value.
--control gives east's local index another name.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, promote_region, read_complete_hits, read_sources, run_case

SETTING = "index.max_result_window"


def follow_patterns(port: int, patterns: list[str]) -> None:
    call_api(port, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": patterns})


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    for port in (home, east, west):
        call_api(port, "DELETE", "/_failover/group")
    follow_patterns(east, ["ev-*"])
    call_api(east, "PUT", f"/{'other' if IS_CONTROL else 'plain'}/_doc/local", {"n": 0})
    follow_patterns(east, ["*"])
    call_api(home, "PUT", "/plain/_doc/leader", {"n": 1})
    wait_until(lambda: "leader" in read_sources(west, "plain"), 60, "west has home's document")
    if IS_CONTROL:
        wait_until(lambda: "leader" in read_sources(east, "plain"), 60, "east has home's document")
    for region in ("home", "east"):
        cluster.run_command("partition", "west", region)
    call_api(home, "PUT", "/plain/_alias/current")
    call_api(home, "PUT", "/plain/_settings", {SETTING: 12345})
    call_api(home, "PUT", "/_index_template/marker", {"index_patterns": ["marker-*"]})
    wait_until(lambda: send_request(east, "GET", "/_index_template/marker")[0] == 200, 60, "east has mirrored the changes")
    cluster.run_command("kill", "home")
    promote_region(east)
    cluster.run_command("heal")
    wait_until(lambda: send_request(west, "GET", "/_failover")[1].get("leader") == "east", 60, "west follows east")
    call_api(east, "POST", "/_failover/accept_loss")
    wait_until(lambda: "leader" in read_sources(east, "plain*"), 90, "east has home's document")
    index = next(hit["_index"] for hit in read_complete_hits(east, "plain*") if hit["_id"] == "leader")
    value = call_api(east, "GET", f"/{index}/_settings?flat_settings=true")[index]["settings"].get(SETTING)
    ids = sorted(read_sources(east, "current"))
    return ids != ["leader"] or value != "12345", f"the alias reads {ids}, and {index} has {SETTING} {value}"


run_case(run_scenario)
