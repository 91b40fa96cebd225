#!/usr/bin/env python3
"""Promise: an expired timeout gets 504, and a read stops soon after its connection closes.

Steps: index one manifest of 2.6 MB with 60,000 parcel ids and 1,000,000 readings. Send one search with timeout=3s for the latest
status of each parcel: terms with top_metrics. The control asks for one parcel.
Expected: a response within 15 s.
Before the fix: the search parses the manifest once per bucket, and rarely checks the deadline.
"""
import time

from _limits import Result, create_index, measure_busy_cores, send_for_status
from _memory import IS_CONTROL, run_case
from common import Cluster


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    properties = {"parcel": {"type": "keyword"}, "status": {"type": "keyword"}, "time": {"type": "date"}, "reading": {"type": "long"}}
    manifest = {"parcel": [f"P{index:06}" for index in range(60_000)], "status": "loaded", "time": 1_700_000_000_000,
                "reading": [1] * 1_000_000}
    create_index(port, "events", properties, [manifest])
    # The first search indexes the document, which must not use up the timeout of the second.
    send_for_status(port, "POST", "/events/_search", {"size": 0, "aggs": {"parcels": {"terms": {"field": "parcel", "size": 60_000}}}})
    latest = {"top_metrics": {"metrics": {"field": "status"}, "sort": {"time": "desc"}}}
    parcels = {"terms": {"field": "parcel", "size": 1 if IS_CONTROL else 60_000}, "aggs": {"latest": latest}}
    start = time.monotonic()
    status = send_for_status(port, "POST", "/events/_search?timeout=3s", {"size": 0, "aggs": {"parcels": parcels}}, timeout=15)
    seconds = time.monotonic() - start
    time.sleep(5)
    return status == 0, (f"a search with timeout=3s got {status or 'no response'} after {seconds:.0f} s; "
                         f"5 s after its connection closed the node used {measure_busy_cores(cluster):.1f} cores")


run_case(run_scenario)
