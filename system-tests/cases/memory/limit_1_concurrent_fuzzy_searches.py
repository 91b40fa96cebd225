#!/usr/bin/env python3
"""Promise: compiled queries are charged to the search budget, whose exhaustion gives 429 and does not end the process.

Steps: map 900 keyword fields. 32 clients each send a fuzzy multi_match of five words (91 bytes), up to three times.
With --exists, each sends 1,000 named exists clauses of all fields instead. The control sends 12 such requests from one client.
Expected: 200, 400 or 429 for each request.
Before the fix: the node exits with OutOfMemoryError, because each search thread holds up to 64 MiB of uncharged automata.
"""
import sys

from _limits import Result, create_index, send_concurrently
from _memory import IS_CONTROL, check_survival, run_case
from common import Cluster


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    create_index(port, "events", {f"field{index}": {"type": "keyword"} for index in range(900)}, [{"field1": "Bergen"}])
    body = {"query": {"multi_match": {"query": "delayed shipment in Bergen harbour", "fuzziness": "AUTO"}}}
    if "--exists" in sys.argv:
        body = {"query": {"bool": {"should": [{"exists": {"field": "*", "_name": f"rule{index}"}} for index in range(1_000)]}}}
    client_count = 1 if IS_CONTROL else 32
    statuses: list[int] = []
    while len(statuses) < (12 if IS_CONTROL else 96) and 0 not in statuses:
        statuses += send_concurrently(port, "/events/_search", body, client_count)
    return check_survival(cluster, f"{len(statuses)} searches from {client_count} clients got {sorted(set(statuses))}")


run_case(run_scenario)
