#!/usr/bin/env python3
"""Promise: a bulk within the limits gets its items' results or 429, and does not end the node.

Steps: send one bulk of 200,000 empty documents, whose URL names an index of 512 control characters. The control has 512 letters.
Expected: 200 with 400 for each item, 400 or 429.
"""
from _limits import Result, send_for_status
from _memory import IS_CONTROL, check_survival, run_case
from common import Cluster


def run_scenario(cluster: Cluster) -> Result:
    name = ("X" if IS_CONTROL else "%01") * 512
    status = send_for_status(cluster.get_port("home"), "POST", f"/{name}/_bulk", b'{"index":{}}\n{}\n' * 200_000)
    return check_survival(cluster, f"the bulk got {status}", statuses=[status])


run_case(run_scenario)
