#!/usr/bin/env python3
"""A point in time that lacks acknowledged writes reports complete pages once an operator has repaired the live index.

Promise: each page comes from the pinned documents, and `_freshness` says whether it can lack a write (search.md).
Steps: a merge splits the name `orders`, and cannot index a value of `parcels`. Open a point in time on each, which is incomplete. Follow the
manual: copy the recovered document and delete its index, and correct the value and send accept_loss. Search both points in time.
Expected: they stay incomplete, because they still lack home's writes. Actual: they report `incomplete: false`.
--control leaves the repairs out.
"""
from __future__ import annotations

from common import Cluster, call_api, wait_until
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, require_condition, run_case, wait_for_merge

NAMES = ("orders", "parcels")


def search_pin(port: int, pin_id: str) -> tuple[list[str], bool]:
    """Returns the ids with a weight, and the `incomplete` flag."""
    response = call_api(port, "POST", "/_search", {"pit": {"id": pin_id}, "query": {"exists": {"field": "weight"}}})
    return sorted(hit["_id"] for hit in response["hits"]["hits"]), response["_freshness"]["incomplete"]


def run_scenario(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/parcels/_doc/shared", {"n": 0})
    read_sources(east, "parcels")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 2}})
    for name in NAMES:
        call_api(home, "PUT", f"/{name}/_doc/tail", {"weight": "heavy"})
    promote_region(east)
    for name in NAMES:
        call_api(east, "PUT", f"/{name}/_doc/later", {"weight": 5})
    cluster.run_command("heal")
    wait_for_merge(east)
    read_sources(east, "orders*,parcels")
    pins = {name: call_api(east, "POST", f"/{name}/_search/point_in_time?keep_alive=5m") for name in NAMES}
    require_condition(all(pin["_freshness"]["incomplete"] for pin in pins.values()), "both points in time are opened as incomplete")
    if not IS_CONTROL:
        for name in NAMES:
            call_api(east, "PUT", f"/{name}/_doc/tail", {"weight": 90})
        for row in call_api(east, "GET", "/_cat/indices/orders-recovered-*?format=json"):
            call_api(east, "DELETE", "/" + row["index"])
        call_api(east, "POST", "/_failover/accept_loss?unindexed_values=true")
        wait_until(lambda: not call_api(east, "GET", "/orders,parcels/_count?q=weight:90")["_freshness"]["incomplete"], 60, "live reads are complete")
    pages = {name: search_pin(east, pin["id"]) for name, pin in pins.items()}
    return any("tail" not in ids and not is_incomplete for ids, is_incomplete in pages.values()), f"the pages have (ids, incomplete) {pages}"


run_case(run_scenario, region_count=2)
