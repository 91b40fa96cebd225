#!/usr/bin/env python3
"""Promise: everything that grows with the data takes its heap from a fixed share.

Steps: on a heap of 256 MiB, roll a stream of 250 shards over 200 times. The control rolls it over 20 times.
Expected: the node keeps running.
Actual: no rollover is refused, each shard takes over 7 KB, and the node exits with OutOfMemoryError at about 32,000 shards.
"""
from _limits import Result, send_for_status
from _memory import IS_CONTROL, check_survival, count_heap_errors, run_case
from common import Cluster, call_api


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    template = {"index_patterns": ["events"], "data_stream": {}, "template": {"settings": {"number_of_shards": 250}}}
    call_api(port, "PUT", "/_index_template/events", template)
    call_api(port, "PUT", "/_data_stream/events")
    statuses: list[int] = []
    while len(statuses) < (20 if IS_CONTROL else 200) and 0 not in statuses and not count_heap_errors(cluster):
        statuses.append(send_for_status(port, "POST", "/events/_rollover", timeout=60))
    is_violated, summary = check_survival(cluster, f"{len(statuses)} rollovers got {sorted(set(statuses))}")
    return is_violated or not set(statuses) <= {200, 429}, summary


run_case(run_scenario, heap_mib=256)
