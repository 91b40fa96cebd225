#!/usr/bin/env python3
"""`_flush` reports no failure while the object store is down.

Promise: `_flush` uploads at once (object-store.md). Expected: the response lists the primary under `_shards.failures`.
--control leaves the store running.
"""
from scenarios import IS_CONTROL, run_case

from common import Cluster, call_api, send_request, wait_until


def check_flush(cluster: Cluster, home: int) -> tuple[bool, str]:
    def flush_index() -> tuple[int, bool]:
        failure_count = send_request(home, "POST", "/orders/_flush", timeout=60)[1]["_shards"]["failed"]
        copy = call_api(home, "GET", "/orders/_checkpoints")["copies"][0]
        return failure_count, copy["stored_checkpoint"] == copy["checkpoint"]

    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 1}})
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: flush_index() == (0, True), 60, "the first document is stored")
    if not IS_CONTROL:
        cluster.run_command("kill", "home-store")
    call_api(home, "PUT", "/orders/_doc/2", {"serial": 2})
    failure_count, is_stored = flush_index()
    return failure_count != (0 if IS_CONTROL else 1), f"the flush reported {failure_count} failures; the document is stored: {is_stored}"


run_case(check_flush, region_count=1)
