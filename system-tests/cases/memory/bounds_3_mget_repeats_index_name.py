#!/usr/bin/env python3
"""Promise: an _mget within the limits gets its items' results or 429, and does not end the node.

Steps: send one _mget of 10,000 ids, whose URL names a missing index of 100,000 characters. The control names one of 255.
Expected: 200 with an error for each item, 400 or 429.
"""
from _limits import Result, send_for_status
from _memory import IS_CONTROL, check_survival, run_case
from common import Cluster


def run_scenario(cluster: Cluster) -> Result:
    name = "x" * (255 if IS_CONTROL else 100_000)
    status = send_for_status(cluster.get_port("home"), "POST", f"/{name}/_mget", {"ids": ["1"] * 10_000})
    return check_survival(cluster, f"an _mget with a name of {len(name)} characters got {status}", statuses=[status])


run_case(run_scenario)
