#!/usr/bin/env python3
"""`accept_loss` for a dead region also makes the searches complete that miss a value which an earlier merge could not index.

Promise: a search that can read such a field is incomplete until the operator has accepted that (tail-recovery.md).
Steps: home is cut off, and acknowledges a text in a new field. East is promoted and stores a number in it. Heal. Kill home, and accept its loss.
Expected: a search for the field with max_staleness=0 has both documents, or is refused. Actual: it gets 200 without home's.
--control leaves out accept_loss.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge


def check_search(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 0})
    read_sources(east, "orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders/_doc/tail", {"weight": "heavy"})
    promote_region(east)
    call_api(east, "PUT", "/orders/_doc/later", {"weight": 5})
    cluster.run_command("heal")
    wait_for_merge(east)
    read_sources(east, "orders")
    if not IS_CONTROL:
        cluster.run_command("kill", "home")
        call_api(east, "POST", "/_failover/accept_loss")
        read_sources(east, "orders")
    status, response = send_request(east, "POST", "/orders/_search?max_staleness=0", {"query": {"exists": {"field": "weight"}}})
    ids = sorted(hit["_id"] for hit in response.get("hits", {}).get("hits", []))
    return status == 200 and ids != ["later", "tail"], f"the search got {status} with {ids}"


run_case(check_search, region_count=2)
