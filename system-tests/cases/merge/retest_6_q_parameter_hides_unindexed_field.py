#!/usr/bin/env python3
"""A search of all fields by the URL parameter `q` claims to be complete, and misses a value that a merge could not index.

Promise: a search that can read such a field is incomplete, and gets 503 with max_staleness (tail-recovery.md).
Steps: cut home off. Home acknowledges `pallet` in a new field. East is promoted and stores a number in that field. Heal.
Send `_search?q=pallet` and `_count?q=pallet` with max_staleness=0.
Expected: each finds home's document, or gets 503.
--control sends the same query in the body.
"""
from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge


def check_searches(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 0})
    read_sources(east, "orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders/_doc/tail", {"reference": "pallet"})
    promote_region(east)
    call_api(east, "PUT", "/orders/_doc/later", {"reference": 5})
    cluster.run_command("heal")
    wait_for_merge(east)
    read_sources(east, "orders")
    parameter, body = ("", {"query": {"query_string": {"query": "pallet"}}}) if IS_CONTROL else ("&q=pallet", None)
    answers = {}
    for endpoint in ("_search", "_count"):
        status, response = send_request(east, "POST", f"/orders/{endpoint}?max_staleness=0{parameter}", body)
        answers[endpoint] = status, response.get("count", response.get("hits", {}).get("total", {}).get("value"))
    return (200, 0) in answers.values(), f"the statuses and counts are {answers}"


run_case(check_searches, region_count=2)
