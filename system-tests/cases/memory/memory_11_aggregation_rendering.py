#!/usr/bin/env python3
"""Promise: a search that fits no heap budget gets 429, and does not end the process.

Steps: index two documents 60,000 minutes apart. Run a date_histogram by minute, whose format has a literal of 20,000
characters. The request has 20 KB and stays below the bucket limit. In the control the literal has 10 characters.
Expected: a 400 or 429.
Actual: the node exits with OutOfMemoryError while it writes the response.
"""
from _memory import IS_CONTROL, check_survival, create_index, run_case, send_and_discard

from common import call_api


def run_scenario(cluster):
    port = cluster.get_port("home")
    create_index(port, "events", {"properties": {"time": {"type": "date"}}})
    for minute in (0, 60_000):
        call_api(port, "POST", "/events/_doc?refresh=true", {"time": 1_700_000_000_000 + minute * 60_000})
    histogram = {"field": "time", "fixed_interval": "1m", "format": "yyyy'" + "x" * (10 if IS_CONTROL else 20_000) + "'"}
    status, byte_count, _ = send_and_discard(port, "POST", "/events/_search", {"size": 0, "aggs": {"minutes": {"date_histogram": histogram}}})
    return check_survival(cluster, f"the search got status {status} with {byte_count} bytes", statuses=[status])


run_case(run_scenario)
