#!/usr/bin/env python3
"""`search_after` ends early or starts again if the last `date_nanos` generation is deleted between two pages.

The first page has sort values in nanoseconds, and the second reads them as milliseconds.
Expected: 400, or the remaining events. Paging through a `date` field that does hold such values must work.
--control deletes no generation.
"""
from __future__ import annotations

from typing import Any

from scenarios import IS_CONTROL, run_case

from common import Cluster, call_api, send_request

SEARCHES = {order: {"size": 2, "sort": [{"@timestamp": order}]} for order in ("asc", "desc")}


def put_template(port: int, timestamp_type: str) -> None:
    call_api(port, "PUT", "/_index_template/freight", {"index_patterns": ["freight"], "data_stream": {}, "template": {"mappings": {
        "properties": {"@timestamp": {"type": timestamp_type}}}}})


def read_first_pages(port: int) -> dict[str, list[Any]]:
    return {order: call_api(port, "POST", "/freight/_search", search)["hits"]["hits"] for order, search in SEARCHES.items()}


def read_serials(port: int, first_pages: dict[str, list[Any]]) -> list[list[int] | int]:
    """Returns, for each order, the serials of all pages, or the status of a refused second page."""
    results: list[list[int] | int] = []
    for order, hits in first_pages.items():
        status, response = send_request(port, "POST", "/freight/_search", {**SEARCHES[order], "size": 10, "search_after": hits[-1]["sort"]})
        results.append([hit["_source"]["serial"] for hit in hits + response["hits"]["hits"]] if status == 200 else status)
    return results


def check_paging(cluster: Cluster, home: int) -> tuple[bool, str]:
    put_template(home, "date_nanos")
    call_api(home, "PUT", "/_data_stream/freight")
    put_template(home, "date")
    old_index = call_api(home, "POST", "/freight/_rollover")["old_index"]
    for serial in range(4):
        call_api(home, "POST", "/freight/_doc?refresh=true", {"@timestamp": f"2027-01-04T12:00:0{serial}Z", "serial": serial})
    first_pages = read_first_pages(home)
    if not IS_CONTROL:
        call_api(home, "DELETE", f"/{old_index}")
    results = read_serials(home, first_pages)
    if results not in ([400, 400], [[0, 1, 2, 3], [3, 2, 1, 0]]):
        return True, f"the pages returned {results}"
    if IS_CONTROL:
        return results == [400, 400], f"the pages returned {results}"

    for serial in (4, 5):
        call_api(home, "POST", "/freight/_doc?refresh=true", {"@timestamp": 1_800_000_000_000_000_000 + serial, "serial": serial})
    later_results = read_serials(home, read_first_pages(home))
    return later_results != [[0, 1, 2, 3, 4, 5], [5, 4, 3, 2, 1, 0]], f"the pages returned {results}, and with large values {later_results}"


run_case(check_paging, region_count=1)
