#!/usr/bin/env python3
"""While one node is silent, about every second search with `max_staleness=0` takes over 5 s, long after the node counts as dead.

Promise: a copy that fails, is recovering or is slow to answer is replaced by the next (search.md).
Steps: pause a node that is no Raft leader, wait until health omits it, and search six times on each other node.
Expected: at most one search per node takes over 3 s.
--control kills the node, so that its connections are refused.
"""
from __future__ import annotations

import signal
import time

from common import Cluster, call_api, log_message, send_request, wait_until
from scenarios import IS_CONTROL, run_case, wait_for_green


def check_searches(cluster: Cluster, home: int) -> tuple[bool, str]:
    def measure_search(port: int) -> float:
        start = time.monotonic()
        call_api(port, "GET", "/orders/_search?max_staleness=0")
        return round(time.monotonic() - start, 1)

    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 6}})
    for serial in range(30):
        call_api(home, "PUT", f"/orders/_doc/{serial}", {"serial": serial})
    wait_for_green(home)
    names = [node["name"] for node in cluster.list_nodes()]
    victim = next(name for name in reversed(names) if name != call_api(home, "GET", "/_failover")["controller"])
    ports = [cluster.get_port(name) for name in names if name != victim]
    for port in ports:
        measure_search(port)
    cluster.signal_members(victim, signal.SIGKILL if IS_CONTROL else signal.SIGSTOP)
    wait_until(lambda: send_request(ports[0], "GET", "/_cluster/health")[1].get("number_of_nodes") == len(ports), 60, "the node counts as dead")
    durations = [[measure_search(port) for _ in range(6)] for port in ports]
    log_message("without max_staleness:", call_api(ports[0], "GET", "/orders/_search")["took"], "ms")
    cluster.signal_members(victim, signal.SIGCONT)
    return any(sorted(seconds)[-2] > 3 for seconds in durations), f"the searches took {durations} s"


run_case(check_searches, region_count=1, node_count=3)
