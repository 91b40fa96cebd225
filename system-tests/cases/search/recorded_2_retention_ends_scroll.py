#!/usr/bin/env python3
"""A scroll over a stream gets 404 index_not_found_exception once retention deletes any generation, even one that holds none of its matches.

Promise: "Every page of a scroll or point in time comes from the documents and mappings at the time of pinning" (search.md).
Steps: write an old event, and roll over. Open a scroll whose range matches only the new generation's events. Let the old generation expire.
Expected: the next page. Actual: 404, as for a stream that does not exist.
--control keeps the old generation.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request, wait_until, write_events
from scenarios import IS_CONTROL, put_policy, put_stream_template, read_sources, run_case


def run_scenario(cluster: Cluster, port: int) -> tuple[bool, str]:
    put_policy(port, "retention", "1d")
    put_stream_template(port, "events", "retention")
    write_events(port, "ev-scans", [0])
    call_api(port, "POST", "/ev-scans/_rollover")
    write_events(port, "ev-scans", range(1000, 1010))
    read_sources(port, "ev-scans")
    first_page = call_api(port, "POST", "/ev-scans/_search?scroll=5m", {"size": 5, "query": {"range": {"@timestamp": {"gte": 1799020801000}}}})
    if not IS_CONTROL:
        put_policy(port, "retention", "1s")
        wait_until(lambda: len(call_api(port, "GET", "/_data_stream/ev-scans")["data_streams"][0]["indices"]) == 1, 120, "the old generation expires")
    status, page = send_request(port, "POST", "/_search/scroll", {"scroll": "5m", "scroll_id": first_page["_scroll_id"]})
    hit_count = len(page.get("hits", {}).get("hits", []))
    return hit_count != 5, f"the second page has status {status}, {hit_count} hits and the error {page.get('error', {}).get('reason')}"


run_case(run_scenario, region_count=1)
