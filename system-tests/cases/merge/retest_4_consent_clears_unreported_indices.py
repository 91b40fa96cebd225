#!/usr/bin/env python3
"""Health names one index with unindexed values, and the call that it asks for also clears those of every other index.

Promise: health reports each field whose definition in the tail has lost, and its reads are incomplete until the operator has corrected
the documents and accepted that (tail-recovery.md).
Steps: home is cut off, and acknowledges 0.75 in a new field of two indices. The successor's first value in both is 0. Heal.
Correct the document of each index that health names, and send accept_loss?unindexed_values=true.
Expected: a range query with max_staleness=0 finds home's document in each index, or is refused.
Actual: in the index that health never named, it gets 200 without the document.
--control uses one index.
"""
import json

from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, isolate_region, read_sources, run_case, wait_for_leader, wait_for_merge

INDICES = ("orders",) if IS_CONTROL else ("orders", "invoices")


def read_problems(port: int) -> str:
    return json.dumps(call_api(port, "GET", "/_cluster/health").get("problems", []))


def check_consent(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    for index in INDICES:
        call_api(home, "PUT", f"/{index}/_doc/shared", {"n": 0})
        for port in (east, west):
            read_sources(port, index)
    isolate_region(cluster, "home")
    for index in INDICES:
        call_api(home, "PUT", f"/{index}/_doc/tail", {"discount": 0.75})
    leader = wait_for_leader(east, west)
    for index in INDICES:
        call_api(leader, "PUT", f"/{index}/_doc/later", {"discount": 0})
    cluster.run_command("heal")
    wait_for_merge(leader)
    wait_until(lambda: "unindexed_values" in read_problems(leader), 60, "health reports unindexed values")
    reported_indices = [index for index in INDICES if index in read_problems(leader)]
    for index in reported_indices:
        call_api(leader, "PUT", f"/{index}/_doc/tail", {"discount": 75})
    call_api(leader, "POST", "/_failover/accept_loss?unindexed_values=true")
    query = {"query": {"range": {"discount": {"gt": 0.5}}}}
    counts = {index: send_request(leader, "POST", f"/{index}/_count?max_staleness=0", query)[1].get("count") for index in INDICES}
    return 0 in counts.values(), f"health named {reported_indices}; after the call, complete searches count {counts} and health has {read_problems(leader)}"


run_case(check_consent)
