#!/usr/bin/env python3
"""Promise: the catalog stays within its share of the heap, and an addition beyond it gets 429.

Steps: on three nodes with heaps of 512 MiB, create an index and delete it again, up to 1,000 times and four at once.
Each has its own mapping of 1,000 fields and about 900 KB. The control deletes with purge=true.
Then start any node that has exited.
Expected: a 429, or snapshots in the repository "deleted" that expire early. The cluster keeps running.
Before the fix: convoy_catalog_used_bytes stays near 0 while the snapshots fill the heap, and a node exits with OutOfMemoryError.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import Result, send_for_status
from _memory import IS_CONTROL, count_heap_errors, run_case
from common import Cluster, call_api, log_message, send_request, wait_until

MAX_INDEX_COUNT = 1_000
MAX_LOAD_SECONDS = 240


def create_and_delete(port: int, serial: int) -> int:
    properties = {f"field{index}_{serial}_" + "x" * 860: {"type": "long"} for index in range(1_000)}
    status = send_for_status(port, "PUT", f"/scratch-{serial}", {"mappings": {"properties": properties}}, timeout=40)
    if status != 200:
        return status
    return send_for_status(port, "DELETE", f"/scratch-{serial}?purge={str(IS_CONTROL).lower()}", timeout=40)


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    call_api(port, "PUT", "/orders/_doc/1", {"serial": 1})
    statuses: list[int] = []
    deadline = time.monotonic() + MAX_LOAD_SECONDS
    with ThreadPoolExecutor(4) as pool:
        while len(statuses) < MAX_INDEX_COUNT and time.monotonic() < deadline and not count_heap_errors(cluster):
            statuses += pool.map(lambda serial: create_and_delete(port, serial), range(len(statuses), len(statuses) + 20))
            if len(statuses) % 100 == 0:
                log_message(len(statuses), "indices, statuses", sorted(set(statuses)))
    if not statuses.count(200):
        raise RuntimeError(f"no index was created and deleted: {sorted(set(statuses))}")
    summary = f"{statuses.count(200)} indices were created and deleted, and {statuses.count(429)} got 429"
    if not count_heap_errors(cluster):
        return False, summary + "; no node ran out of memory"
    time.sleep(10)
    summary += f"; exits with OutOfMemoryError: {count_heap_errors(cluster)}"
    cluster.run_command("start", "home", check=False)
    seconds = wait_until(lambda: send_request(port, "GET", "/orders/_doc/1", timeout=3)[0] == 200, 40)
    return True, summary + f"; after a restart: {count_heap_errors(cluster)}, and the document is {'readable' if seconds else 'not readable'}"


run_case(run_scenario, node_count=3, heap_mib=512)
