#!/usr/bin/env python3
"""Promise: a bulk within the limits gets its items' results or 429, and does not end the node.

Steps: send two bulks of 200,000 tiny documents, whose items all fail. The first has a value that a multi-field with a name of
4,000 characters refuses. The URL of the second names an invalid index of 5,000 characters. The control has names of 50.
Expected: 200 with 400 for each item, 400 or 429.
"""
from _limits import Result, send_for_status
from _memory import IS_CONTROL, check_survival, create_index, run_case
from common import Cluster

ITEM_COUNT = 200_000


def run_scenario(cluster: Cluster) -> Result:
    port, body = cluster.get_port("home"), b'{"index":{}}\n{"code":"x"}\n' * ITEM_COUNT
    field_name, index_name = "f" * (50 if IS_CONTROL else 4_000), "X" * (50 if IS_CONTROL else 5_000)
    create_index(port, "parcels", {"properties": {"code": {"type": "keyword", "fields": {field_name: {"type": "long"}}}}})
    statuses = [send_for_status(port, "POST", f"/{target}/_bulk", body, timeout=120) for target in ("parcels", index_name)]
    return check_survival(cluster, f"two bulks of {len(body)} bytes got {statuses}", statuses=statuses)


run_case(run_scenario)
