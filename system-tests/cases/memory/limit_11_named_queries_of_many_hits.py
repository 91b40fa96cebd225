#!/usr/bin/env python3
"""Promise: a search that fits no heap budget gets 429, and does not end the process.

Steps: index 300,000 small documents with index.max_result_window raised. Search all of them with 1,000 named match_all clauses
and timeout=10m. The control has no names.
Expected: 200 or 429.
Before the fix: the node exits with OutOfMemoryError after about two minutes, while it lists the names of all hits.
"""
from _limits import Result, send_for_status
from _memory import IS_CONTROL, check_survival, run_case
from common import Cluster, call_api

DOCUMENT_COUNT = 300_000


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    call_api(port, "PUT", "/events", {"settings": {"index.max_result_window": DOCUMENT_COUNT}})
    for _ in range(DOCUMENT_COUNT // 50_000):
        call_api(port, "POST", "/events/_bulk?refresh=true&filter_path=errors", '{"index":{}}\n{"serial":1}\n' * 50_000)
    clauses = [{"match_all": {} if IS_CONTROL else {"_name": f"rule{index}"}} for index in range(1_000)]
    body = {"size": DOCUMENT_COUNT, "_source": False, "query": {"bool": {"should": clauses}}}
    return check_survival(cluster, f"the search got status {send_for_status(port, 'POST', '/events/_search?timeout=10m', body, timeout=280)}")


run_case(run_scenario)
