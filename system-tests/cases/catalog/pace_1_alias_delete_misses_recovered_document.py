#!/usr/bin/env python3
"""Through an alias of a split name, a delete or an update of an acknowledged document gets 404, and the document stays.

Promise: such a write gets 503 if another plain index of the name has its id, and a read without that index is incomplete (catalog.md).
Steps: home is cut off, creates `orders` with two shards and aliases, and acknowledges `first`. East is promoted, creates `orders` with one shard
and aliases, and acknowledges `second`. Heal.
Expected: no update, delete, bulk, get, multi-get or delete by query denies either document, however it addresses the index. Deletes that miss nothing work.
--control creates home's index with one shard.
"""
from __future__ import annotations

from typing import Any

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, require_condition, run_case, wait_for_merge

WRITE_INDEX = {"is_write_index": True}
REFUSAL_STATUS = 200 if IS_CONTROL else 503


def split_orders(cluster: Cluster, home: int, east: int) -> None:
    call_api(home, "PUT", "/other/_doc/1", {"n": 0})
    read_sources(east, "other")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 1 if IS_CONTROL else 2},
                                      "aliases": {"current": {}, "flagged": WRITE_INDEX, "moved": {}}})
    call_api(home, "PUT", "/current/_doc/first", {"n": 1})
    promote_region(east)
    call_api(east, "PUT", "/orders", {"settings": {"number_of_shards": 1}, "aliases": {"current": {}, "flagged": WRITE_INDEX, "single": {}}})
    call_api(east, "PUT", "/current/_doc/second", {"n": 1})
    if not IS_CONTROL:
        call_api(east, "PUT", "/successor", {"aliases": {"moved": {}}})
    cluster.run_command("heal")
    wait_for_merge(east)
    require_condition("first" in read_sources(east, "current"), "the alias reads home's document")


def check_requests(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    failures: list[str] = []

    def check_status(request: str, status: int, expected_status: int) -> None:
        if status != expected_status:
            failures.append(f"{request} got {status}, expected {expected_status}")

    def check_request(method: str, path: str, body: Any = None, expected_status: int = REFUSAL_STATUS) -> None:
        check_status(f"{method} {path}", send_request(east, method, path, body)[0], expected_status)

    def check_writes(alias: str, document_id: str) -> None:
        check_request("POST", f"/{alias}/_update/{document_id}", {"doc": {"n": 2}})
        check_request("DELETE", f"/{alias}/_doc/{document_id}")
        call_api(east, "PUT", f"/{alias}/_doc/own", {"n": 1})
        check_request("DELETE", f"/{alias}/_doc/own", expected_status=200)
        if IS_CONTROL:
            call_api(east, "PUT", f"/{alias}/_doc/{document_id}", {"n": 1})
        response = call_api(east, "POST", f"/{alias}/_bulk", f'{{"delete":{{"_id":"{document_id}"}}}}\n')
        check_status(f"a bulk delete in {alias}", response["items"][0]["delete"]["status"], REFUSAL_STATUS)
        if IS_CONTROL:
            call_api(east, "PUT", f"/{alias}/_doc/{document_id}", {"n": 1})

    split_orders(cluster, home, east)
    other_part = "orders" if IS_CONTROL else call_api(east, "GET", "/_cat/indices/orders-recovered-*?format=json")[0]["index"]
    for alias in ("current", "flagged", "single", "moved"):
        check_writes(alias, "first")
    call_api(east, "POST", "/_aliases", {"actions": [{"add": {"index": "orders", "alias": "reversed"}},
                                                    {"add": {"index": other_part, "alias": "reversed", **WRITE_INDEX}}]})
    check_writes("reversed", "second")
    check_request("GET", "/single/_doc/first?max_staleness=0")
    for other_id, expected_status in (("unrelated", REFUSAL_STATUS), ("first", 200)):
        documents = [{"_index": "orders", "_id": "first"}, {"_index": other_part, "_id": other_id}]
        check_request("POST", "/_mget?max_staleness=0", {"docs": documents}, expected_status)
    query = {"query": {"ids": {"values": ["first", "second"]}}}
    check_request("POST", "/single/_delete_by_query", query)
    check_request("POST", "/current/_delete_by_query", query, 200)
    remaining_ids = sorted(read_sources(east, "current"))
    return bool(failures or remaining_ids), f"wrong statuses: {failures}; after the delete by query, the alias reads {remaining_ids}"


run_case(check_requests, region_count=2)
