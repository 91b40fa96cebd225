#!/usr/bin/env python3
"""Promise: a request that fits no heap budget gets 429, and does not end the process.

Steps: create 300 indices, each with 990 fields of its own names; the catalog accepts them all. Send
GET /_field_caps?include_unmapped=true&fields=*. The control asks for the fields of one index, over all indices.
Expected: 200, or a 400 or 429.
Actual: the node exits with OutOfMemoryError.
"""
from concurrent.futures import ThreadPoolExecutor

from _memory import IS_CONTROL, check_survival, require_survival, run_case, send_and_discard


def run_scenario(cluster):
    port = cluster.get_port("home")

    def create_tenant(tenant):
        properties = {f"t{tenant}_{number}": {"type": "long"} for number in range(990)}
        return send_and_discard(port, "PUT", f"/tenant-{tenant}", {"mappings": {"properties": properties}})[0]

    with ThreadPoolExecutor(4) as executor:
        statuses = list(executor.map(create_tenant, range(300)))
    require_survival(cluster)
    if set(statuses) - {200, 429}:
        raise RuntimeError(f"index creations got the statuses {set(statuses)}")
    status, byte_count, _ = send_and_discard(port, "GET", "/_field_caps?include_unmapped=true&fields=" + ("t7_*" if IS_CONTROL else "*"), timeout=170)
    return check_survival(cluster, f"_field_caps over {statuses.count(200)} indices got status {status} with {byte_count} bytes", statuses=[status])


run_case(run_scenario)
