#!/usr/bin/env python3
"""After a merge in which the leader's `enabled: false` wins, a query of the object's field answers differently by region or after a compaction.

Promise: copies at one checkpoint answer alike, a compaction changes no search, and a query naming an unsearchable field gets 400 (search.md).
Steps: home is cut off and indexes `detail.code`. East is promoted and maps `detail` with enabled: false. Heal, and query `detail.code`.
Expected: the answer of a new index with the merged mapping and the same documents, in both regions, before and after _forcemerge.
--control maps `detail` with enabled: false before the partition.
"""
from __future__ import annotations
from scenarios import IS_CONTROL, promote_region, read_sources, run_case, wait_for_merge

from common import Cluster, call_api, send_request, wait_until

DISABLED = {"properties": {"detail": {"type": "object", "enabled": False}}}


def search_code(port: int, index: str) -> tuple[int, int | None]:
    status, response = send_request(port, "POST", f"/{index}/_count?max_staleness=0", {"query": {"term": {"detail.code": 7}}})
    return status, response.get("count")


def check_disabled_object(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders", {"mappings": DISABLED} if IS_CONTROL else {})
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 1})
    wait_until(lambda: read_sources(east, "orders"), 30, "east follows")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/tail", {"detail": {"code": 7}})
    promote_region(east)
    call_api(east, "PUT", "/orders/_mapping", DISABLED)
    cluster.run_command("heal")
    wait_for_merge(east)
    read_sources(home, "orders")
    answers = [search_code(port, "orders") for port in (home, east)]
    call_api(east, "PUT", "/orders/_doc/later", {"detail": {"code": 7}})
    call_api(east, "DELETE", "/orders/_doc/shared")
    call_api(east, "POST", "/orders/_forcemerge")
    answers += [search_code(port, "orders") for port in (home, east)]
    call_api(east, "PUT", "/reference", {"mappings": call_api(east, "GET", "/orders/_mapping")["orders"]["mappings"]})
    call_api(east, "PUT", "/reference/_doc/tail", {"detail": {"code": 7}})
    expected = search_code(east, "reference")
    return answers != [expected] * 4, f"(status, count) in home and east, before and after a second such document and a compaction: {answers}; in a new index: {expected}"


run_case(check_disabled_object, region_count=2)
