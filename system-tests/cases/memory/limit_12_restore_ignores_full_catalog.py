#!/usr/bin/env python3
"""Promise: at its limit, the catalog answers 429 to a new index or any other addition.

Steps: with a heap of 256 MiB, delete an index of 500 shards, and create indices until one gets 429. Then restore the deleted
index under ten new names. The control creates those ten indices instead.
Expected: 429 for each of the ten.
Before the fix: every restore succeeds, and the catalog grows to almost twice its limit.
"""
import urllib.request

from _limits import Result, send_for_status
from _memory import IS_CONTROL, run_case
from common import Cluster, call_api, send_request, wait_until

INDEX_BODY = {"settings": {"number_of_shards": 500}}


def get_gauge(port: int, name: str) -> int:
    with urllib.request.urlopen(f"http://127.0.0.1:{port}/metrics", timeout=10) as response:
        return next(int(float(line.split()[-1])) for line in response.read().decode().splitlines() if line.startswith(name))


def add_index(port: int, name: str) -> int:
    if IS_CONTROL:
        return send_for_status(port, "PUT", "/" + name, INDEX_BODY)
    body = {"rename_pattern": "orders", "rename_replacement": name}
    return send_for_status(port, "POST", "/_snapshot/deleted/orders/_restore?wait_for_completion=true&timeout=60s", body)


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    call_api(port, "PUT", "/orders", INDEX_BODY)
    call_api(port, "DELETE", "/orders")
    wait_until(lambda: '"SUCCESS"' in str(send_request(port, "GET", "/_snapshot/deleted/orders")[1]).replace("'", '"'), 60, "a snapshot")
    if not any(send_for_status(port, "PUT", f"/filler-{serial}", INDEX_BODY) == 429 for serial in range(40)):
        raise RuntimeError("40 indices did not fill the catalog")
    statuses = [add_index(port, f"copy-{serial}") for serial in range(10)]
    used_bytes, limit_bytes = (get_gauge(port, f"convoy_catalog_{kind}_bytes") for kind in ("used", "limit"))
    return used_bytes > limit_bytes, f"ten additions to a full catalog got {statuses}; it holds {used_bytes} of {limit_bytes} bytes"


run_case(run_scenario, heap_mib=256)
