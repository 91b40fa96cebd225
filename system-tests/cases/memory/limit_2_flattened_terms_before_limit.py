#!/usr/bin/env python3
"""Promise: a document beyond the limit on indexed values gets 413, and does not end the process.

Steps: on three nodes, send one that is not the primary a document of 2 MB whose flattened field has one key
of 1,000 characters with 1,000,000 values.
In the control the key has 10 characters, which still exceeds the limit.
Expected: 413.
Actual: the primary exits with OutOfMemoryError, because all terms are built before the first one is counted.
The coordinator retries on the next primary, which exits too.
"""
from _limits import Result, create_index, send_for_status
from _memory import IS_CONTROL, check_survival, run_case
from common import Cluster, call_api


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    create_index(port, "events", {"labels": {"type": "flattened"}}, [])
    backup = next(row["node"] for row in call_api(port, "GET", "/_cat/shards/events?format=json") if row["prirep"] != "p")
    document = {"labels": {"k" * (10 if IS_CONTROL else 1_000): [1] * 1_000_000}}
    status = send_for_status(cluster.get_port(backup), "PUT", "/events/_doc/1?timeout=30s", document)
    is_violated, summary = check_survival(cluster, f"the write got status {status}")
    return is_violated or status != 413, summary


run_case(run_scenario, node_count=3)
