#!/usr/bin/env python3
"""Promise: a search that fits no heap budget gets 429, and does not end the process.

Steps: create 1,500 empty indices, which take two thirds of the catalog's limit. Each has the 980 fields that dynamic mapping makes of
490 strings, and one field of its own. Send up to 16 searches without a body for all of them, one every 0.7 s.
In the control all indices have the same mapping.
Expected: every search is answered, and at least one with 200.
Before the fix: each search parses and holds every distinct mapping, and the node exits with OutOfMemoryError,
or all searches time out.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import Result, send_for_status
from _memory import IS_CONTROL, check_survival, count_heap_errors, run_case
from common import Cluster

STRING_FIELDS = {f"f{index}": {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}} for index in range(490)}


def create_index(port: int, serial: int) -> int:
    properties = {**STRING_FIELDS, f"own{0 if IS_CONTROL else serial}": {"type": "long"}}
    return send_for_status(port, "PUT", f"/logs-{serial}", {"mappings": {"properties": properties}})


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    with ThreadPoolExecutor(16) as pool:
        creations = list(pool.map(lambda serial: create_index(port, serial), range(1_500)))
        if count_heap_errors(cluster) or not set(creations) <= {200, 429}:
            raise RuntimeError(f"the creations got {sorted(set(creations))}")
        searches = []
        while len(searches) < 16 and not count_heap_errors(cluster):
            searches.append(pool.submit(send_for_status, port, "GET", "/logs-*/_search", None, 100))
            time.sleep(0.7)
        statuses = [search.result() for search in searches]
    is_violated, summary = check_survival(cluster, f"{len(statuses)} searches over {creations.count(200)} indices got {sorted(set(statuses))}")
    return is_violated or 0 in statuses or 200 not in statuses, summary


run_case(run_scenario)
