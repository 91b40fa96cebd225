#!/usr/bin/env python3
"""Some searches that depend on a value that a merge could not index still claim to be complete.

Promise: a search that can read such a field is incomplete, and gets 503 with max_staleness (tail-recovery.md).
Steps: cut home off. Home acknowledges `urn:pallet` in a new field. East is promoted and stores a number in that field. Heal. Search all fields
for `urn\\:pallet`, and request the field's values with `fields` and `docvalue_fields`.
Expected: each search has home's value, or gets 503. Actual: each gets 200 without it.
--control has east store a text too.
"""
from __future__ import annotations

import json
from typing import Any

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, require_condition, run_case, wait_for_merge

SEARCHES: dict[str, dict[str, Any]] = {
    "query_string": {"query": {"query_string": {"query": "urn\\:pallet"}}},
    "fields": {"_source": False, "fields": ["reference"]},
    "docvalue_fields": {"_source": False, "docvalue_fields": ["reference.keyword"]},
}


def list_wrong_searches(port: int, parameters: str) -> list[str]:
    responses = {name: send_request(port, "POST", f"/orders/_search?{parameters}", body) for name, body in SEARCHES.items()}
    return [name for name, (status, response) in responses.items() if status != 503 and "urn:pallet" not in json.dumps(response.get("hits"))]


def run_scenario(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 0})
    read_sources(east, "orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders/_doc/tail?refresh=true", {"reference": "urn:pallet"})
    require_condition(not list_wrong_searches(home, ""), "every search of home has its own value")
    promote_region(east)
    call_api(east, "PUT", "/orders/_doc/later", {"reference": "other" if IS_CONTROL else 5})
    cluster.run_command("heal")
    wait_for_merge(east)
    read_sources(east, "orders")
    wrong_searches = list_wrong_searches(east, "max_staleness=0")
    return bool(wrong_searches), f"these searches with max_staleness=0 were answered without home's value: {wrong_searches}"


run_case(run_scenario, region_count=2)
