#!/usr/bin/env python3
"""Promise: a search that fits no heap budget gets 429, and does not end the process.

Steps: those of memory_11_aggregation_rendering.py, with a min_bucket beside the histogram. The control omits min_bucket.
Expected: 400 or 429.
Before the fix: the node exits with OutOfMemoryError while min_bucket formats the keys of 59,999 empty buckets.
"""
from _limits import Result, create_index, send_for_status
from _memory import IS_CONTROL, check_survival, run_case
from common import Cluster


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    create_index(port, "events", {"time": {"type": "date"}}, [{"time": 1_700_000_000_000 + minute * 60_000} for minute in (0, 60_000)])
    aggregations = {"minutes": {"date_histogram": {"field": "time", "fixed_interval": "1m", "format": "yyyy'" + "x" * 20_000 + "'"}}}
    if not IS_CONTROL:
        aggregations["lowest"] = {"min_bucket": {"buckets_path": "minutes>_count"}}
    status = send_for_status(port, "POST", "/events/_search", {"size": 0, "aggs": aggregations})
    return check_survival(cluster, f"the search got status {status}")


run_case(run_scenario)
