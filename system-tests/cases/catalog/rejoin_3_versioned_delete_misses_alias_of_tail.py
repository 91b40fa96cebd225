#!/usr/bin/env python3
"""A delete with an external version is acknowledged for an alias that only the former leader has, and its document stays.

Promise: a write whose outcome depends on a tail waits, and then gets 503 (documents.md). A later leader's delete removes the document (tail-recovery.md).
Steps: two regions without a group. Cut home off. Home creates `orders-1` with the alias `orders`, and acknowledges version 1 of a document.
Promote east, and delete that document through `orders` with version 2. Heal, and repeat the delete if it got 503.
Expected: complete searches lack the document. Actual: they have it, and every get through the alias answers 400.
--control sends the delete without a version.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge

DELETE_PATH = "/orders/_doc/cancelled?timeout=2s" + ("" if IS_CONTROL else "&version=2&version_type=external")


def run_scenario(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders-1", {"aliases": {"orders": {}}})
    for document_id in ("cancelled", "kept"):
        call_api(home, "PUT", f"/orders/_doc/{document_id}?version=1&version_type=external", {"n": 1})
    promote_region(east)
    status, response = send_request(east, "DELETE", DELETE_PATH)
    cluster.run_command("heal")
    wait_for_merge(east)
    if "result" not in response:
        call_api(east, "DELETE", DELETE_PATH.replace("timeout=2s", "timeout=1m"))
    ids = sorted(read_sources(east, "orders"))
    get_status = send_request(east, "GET", "/orders/_doc/kept")[0]
    return (ids != ["kept"] or get_status != 200,
            f"the delete got {status} with the result {response.get('result')}; a complete search has {ids}; a get of `kept` got {get_status}")


run_case(run_scenario, region_count=2)
