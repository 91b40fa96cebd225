#!/usr/bin/env python3
"""Promise: everything that grows with the load takes its memory from a budget, and no request ends a node.

Steps: one client sends up to 140 searches of 2 MB, one at a time. Each has 40 new member names of 49,000 bytes, and gets 400.
With --documents it stores them in an index without dynamic fields instead. The control repeats the same 40 names.
Expected: the node keeps running.
"""
import sys

from _limits import Result, send_for_status
from _memory import IS_CONTROL, check_survival, create_index, run_case
from common import Cluster

REQUEST_COUNT, NAMES_PER_REQUEST, NAME_LENGTH = 140, 40, 49_000


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    create_index(port, "parcels")
    path = "/parcels/_doc" if "--documents" in sys.argv else "/parcels/_search"
    statuses: list[int] = []
    while len(statuses) < REQUEST_COUNT and 0 not in statuses:
        prefix = 0 if IS_CONTROL else len(statuses)
        # A character outside Latin-1 makes a Java string take two bytes per character.
        members = {f"€{prefix}-{number}-".ljust(NAME_LENGTH, "x"): 1 for number in range(NAMES_PER_REQUEST)}
        statuses.append(send_for_status(port, "POST", path, {"labels": members}))
    return check_survival(cluster, f"{len(statuses)} sequential requests got {sorted(set(statuses))}", statuses=statuses)


# A heap of 1 GiB lasts twice as many requests, which take four times as long.
run_case(run_scenario, heap_mib=512)
