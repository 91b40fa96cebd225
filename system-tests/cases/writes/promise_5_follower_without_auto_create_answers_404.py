#!/usr/bin/env python3
"""With action.auto_create_index=false, a follower answers 404 to a write to an index that the leader has acknowledged.

Promise: a follower "sends the writes to the leader and returns the leader's answer" (documents.md). A 404 means "correct the request" (api.md),
so shippers discard the document.
Steps: no fault. Both regions disable automatic creation. Ten times, create an index on home and write to it on east at once.
Expected: 201, or 503. Actual: 404 index_not_found_exception.
--partition cuts east off first, so the 404 lasts as long as the partition. --failover then promotes east, which reports `incomplete`.
--control leaves automatic creation enabled.
"""
from __future__ import annotations

import collections
import sys

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case


def run_scenario(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    for port in (home, east):
        call_api(port, "PUT", "/_cluster/settings", {"persistent": {"action.auto_create_index": IS_CONTROL}})
    call_api(home, "PUT", "/other")
    read_sources(east, "other")
    is_partitioned = "--partition" in sys.argv or "--failover" in sys.argv
    if is_partitioned:
        isolate_region(cluster, "home")
    answers = collections.Counter()
    for number in range(1 if is_partitioned else 10):
        call_api(home, "PUT", f"/orders-{number}")
        if "--failover" in sys.argv:
            call_api(home, "PUT", f"/orders-{number}/_doc/0", {"n": 0})
            promote_region(east)
        status, response = send_request(east, "PUT", f"/orders-{number}/_doc/1?timeout=5s", {"n": 1}, timeout=40)
        answers[f"{status} {response.get('error', {}).get('type', '')}".strip()] += 1
    return any(answer.startswith("4") for answer in answers), f"writes on east to acknowledged indices got {dict(answers)}"


run_case(run_scenario, region_count=2)
