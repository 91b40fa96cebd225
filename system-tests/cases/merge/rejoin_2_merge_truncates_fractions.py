#!/usr/bin/env python3
"""After one automatic failover, a merge indexes a tail's fractions as whole numbers, and the wrong answers claim to be complete.

Promise: a read with a write's token includes that write (search.md), and outages alone cause no falsely complete read (failover.md).
Steps: cut home off. Home acknowledges 0.75 in a new field, and finds it by a range query. The successor's first value in that field is 0. Heal.
Expected: the same query finds the document, or is refused. Actual: it gets 200 without it, and no conflict entry exists.
--control has the successor store 0.0.
"""
from __future__ import annotations

from urllib.parse import quote

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, list_conflict_sources, read_sources, run_case, wait_for_leader, wait_for_merge

SEARCH = {"query": {"range": {"discount": {"gt": 0.5}}}, "aggs": {"total": {"sum": {"field": "discount"}}}}


def search_discounts(port: int, token: str) -> tuple[int, list[str], float | None]:
    """Returns the status, the ids and their sum."""
    status, response = send_request(port, "POST", f"/orders/_search?max_staleness=0&min_checkpoint={quote(token)}", SEARCH)
    return status, [hit["_id"] for hit in response.get("hits", {}).get("hits", [])], response.get("aggregations", {}).get("total", {}).get("value")


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 0})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    token = call_api(home, "PUT", "/orders/_doc/tail", {"discount": 0.75})["_checkpoint"]
    if call_api(home, "POST", f"/orders/_search?min_checkpoint={quote(token)}", SEARCH)["hits"]["total"]["value"] != 1:
        raise RuntimeError("home does not find its own document")
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/later", {"discount": 0.0 if IS_CONTROL else 0})
    cluster.run_command("heal")
    wait_for_merge(leader)
    read_sources(leader, "orders")
    status, ids, total = search_discounts(leader, token)
    health = call_api(leader, "GET", "/_cluster/health")["status"]
    return (status == 200 and (ids, total) != (["tail"], 0.75),
            f"the search got {status} with {ids} and the sum {total}; conflict entries: {list_conflict_sources(leader)}; health is {health}")


run_case(run_scenario)
