#!/usr/bin/env python3
"""Promise: a search that fits no heap budget gets 400 or 429, and does not end the process.

Steps: send one search of 110 KB with 40 terms aggregations. Each has an include pattern of 907 characters that is within
all limits, and whose transition table takes about 35 MB. The control has one such aggregation.
Expected: 200, 400 or 429.
Before the fix: the node exits with OutOfMemoryError while it parses the request.
"""
from _limits import Result, create_index, send_for_status
from _memory import IS_CONTROL, check_survival, run_case
from common import Cluster


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    create_index(port, "events", {"depot": {"type": "keyword"}}, [{"depot": "Bergen"}])
    pattern = "".join(chr(0x4E00 + 2 * index) for index in range(900)) + "x{4000}"
    aggregations = {f"depots{index}": {"terms": {"field": "depot", "include": pattern}} for index in range(1 if IS_CONTROL else 40)}
    status = send_for_status(port, "POST", "/events/_search", {"size": 0, "aggs": aggregations})
    return check_survival(cluster, f"the search got status {status}")


run_case(run_scenario)
