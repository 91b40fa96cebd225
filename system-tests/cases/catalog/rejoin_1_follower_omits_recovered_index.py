#!/usr/bin/env python3
"""A follower whose pattern selects a name, but not its recovered name, reports reads of that split name as complete.

Promise: a read with max_staleness=0 has every acknowledged write or gets 503 (search.md), and a read of a split name is incomplete (catalog.md).
Steps: three regions without a group, and west follows `*-orders`. Home is cut off, creates `eu-orders` with two shards, and acknowledges
a document. East is promoted, and its first write creates `eu-orders` with one shard. Heal.
Expected: west finds both documents or answers 503, as east does. Actual: it answers 200 without home's document.
--control lets west follow `*-orders*`, which also selects the recovered name.
"""
from __future__ import annotations

from urllib.parse import quote

from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge


def search_ids(port: int, parameters: str) -> tuple[int, list[str]]:
    status, response = send_request(port, "GET", f"/eu-orders/_search?{parameters}")
    return status, sorted(hit["_id"] for hit in response.get("hits", {}).get("hits", []))


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    for port in (home, east, west):
        call_api(port, "DELETE", "/_failover/group")
    call_api(west, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["*-orders*" if IS_CONTROL else "*-orders"]})
    call_api(home, "PUT", "/us-orders/_doc/shared", {"n": 0})
    for port in (east, west):
        read_sources(port, "us-orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/eu-orders", {"settings": {"number_of_shards": 2}})
    token = call_api(home, "PUT", "/eu-orders/_doc/tail", {"n": 1})["_checkpoint"]
    promote_region(east)
    call_api(east, "PUT", "/eu-orders/_doc/later", {"n": 2})
    cluster.run_command("heal")
    wait_for_merge(east)
    wait_until(lambda: "later" in read_sources(west, "*"), 60, "west has the write of east")
    answers = {name: search_ids(port, parameters) for name, port, parameters in (
        ("east", east, "max_staleness=0"), ("west", west, "max_staleness=0"), ("west with the token", west, f"min_checkpoint={quote(token)}"))}
    health = call_api(west, "GET", "/_cluster/health")["status"]
    return any(status == 200 and "tail" not in ids for status, ids in answers.values()), f"searches of eu-orders got {answers}; west is {health}"


run_case(run_scenario)
