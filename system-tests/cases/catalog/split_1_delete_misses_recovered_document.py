#!/usr/bin/env python3
"""On a split name, a delete or an update of an acknowledged document gets 404, and the document stays.

Promise: a write whose outcome depends on a former leader's writes gets 503 (documents.md).
Steps: home is cut off, creates `orders` with two shards, and acknowledges `first`. East is promoted, and its write of `second` creates `orders` with one. Heal.
Expected: an update and a delete of `first` take effect or get 503. Those of `second` work, and a create can copy `first`.
--control creates home's index with one shard.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge


def check_writes(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    def update_and_delete(document_id: str) -> list[int]:
        return [send_request(east, "POST", f"/orders/_update/{document_id}", {"doc": {"n": 3}})[0],
                send_request(east, "DELETE", f"/orders/_doc/{document_id}")[0]]

    call_api(home, "PUT", "/other/_doc/1", {"n": 0})
    read_sources(east, "other")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 1 if IS_CONTROL else 2}})
    call_api(home, "PUT", "/orders/_doc/first", {"n": 1})
    promote_region(east)
    call_api(east, "PUT", "/orders/_doc/second", {"n": 2})
    cluster.run_command("heal")
    wait_for_merge(east)
    read_sources(east, "orders*")
    statuses = [*update_and_delete("first"), *update_and_delete("second"), send_request(east, "PUT", "/orders/_create/first", {"n": 1})[0]]
    expected = [200, 200, 200, 200, 201] if IS_CONTROL else [503, 503, 200, 200, 201]
    if statuses == expected and not IS_CONTROL:
        call_api(east, "DELETE", "/" + call_api(east, "GET", "/_cat/indices/orders-recovered-*?format=json")[0]["index"])
        statuses += update_and_delete("first")
        expected += [200, 200]
    return statuses != expected, f"the writes got {statuses}, expected {expected}"


run_case(check_writes, region_count=2)
