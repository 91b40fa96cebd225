#!/usr/bin/env python3
"""A scroll over a stream gets 404 index_not_found_exception once retention deletes any generation, even one that holds none of its matches.

Promise: "Every page of a scroll or point in time comes from the documents and mappings at the time of pinning" (search.md).
Steps: write an old event, roll over, and wait until its generation is frozen. Open a scroll whose range matches only the new generation's events. Let the old generation expire.
Expected: the next page. A scroll that has the old event gets 404, since it would miss it.
--control keeps the old generation.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request, wait_until, write_events
from scenarios import IS_CONTROL, put_policy, put_stream_template, read_sources, run_case


def run_scenario(cluster: Cluster, port: int) -> tuple[bool, str]:
    call_api(port, "PUT", "/_cluster/settings", {"persistent": {"cluster.generation.freeze_delay": "1s"}})
    put_policy(port, "retention", "1d")
    put_stream_template(port, "events", "retention")
    write_events(port, "ev-scans", [0])
    call_api(port, "POST", "/ev-scans/_rollover")
    write_events(port, "ev-scans", range(1000, 1010))
    read_sources(port, "ev-scans")
    wait_until(lambda: call_api(port, "GET", "/_failover")["frozen_indices"] == 1, 120, "the old generation is frozen")
    whole_page = call_api(port, "POST", "/ev-scans/_search?scroll=5m", {"size": 5, "query": {"range": {"@timestamp": {"gte": 0}}}})
    first_page = call_api(port, "POST", "/ev-scans/_search?scroll=5m", {"size": 5, "query": {"range": {"@timestamp": {"gte": 1799020801000}}}})
    if not IS_CONTROL:
        put_policy(port, "retention", "1s")
        wait_until(lambda: len(call_api(port, "GET", "/_data_stream/ev-scans")["data_streams"][0]["indices"]) == 1, 120, "the old generation expires")
    status, page = send_request(port, "POST", "/_search/scroll", {"scroll": "5m", "scroll_id": first_page["_scroll_id"]})
    hit_count = len(page.get("hits", {}).get("hits", []))
    whole_status = send_request(port, "POST", "/_search/scroll", {"scroll_id": whole_page["_scroll_id"]})[0]
    return (hit_count != 5 or whole_status != (200 if IS_CONTROL else 404),
            f"the second page has status {status} and {hit_count} hits; that of the scroll with the old event has {whole_status}")


run_case(run_scenario, region_count=1)
