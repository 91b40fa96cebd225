#!/usr/bin/env python3
"""Promise: more searches cost CPU time or get 429. They do not queue up on a node with idle cores.

Steps: on a heap of 256 MiB, which keeps about 600 small segments loaded, flush six indices of 168 shards. 16 clients send
400 searches that cycle through the indices, and thread dumps are taken meanwhile. The control searches one index.
Expected: 200 or 429, and no search thread that waits for a handshake of the JVM.
Before the fix: the search threads take turns to unmap files, one handshake with all threads for each.
"""
import json
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import Result, send_for_status
from _memory import IS_CONTROL, run_case, write_bulk
from common import Cluster, call_api

INDEX_COUNT = 6
JCMD = shutil.which("jcmd", path=os.environ.get("JAVA_HOME", "") + "/bin") or shutil.which("jcmd")


def create_flushed_index(port: int, name: str) -> None:
    source = json.dumps({f"f{index}": index for index in range(20)})
    bulk = "".join(f'{{"index":{{"_id":"{serial}"}}}}\n{source}\n' for serial in range(1_000))
    call_api(port, "PUT", "/" + name, {"settings": {"number_of_shards": 168}})
    if not write_bulk(port, name, bulk, timeout=90):
        raise RuntimeError(f"the bulk to {name} failed")
    call_api(port, "POST", f"/{name}/_flush")


def send_search(port: int, serial: int) -> int:
    body = {"size": 0, "query": {"range": {"f1": {"gte": -serial}}}, "aggs": {"total": {"sum": {"field": "f2"}}}}
    return send_for_status(port, "POST", f"/logs-{0 if IS_CONTROL else serial % INDEX_COUNT}/_search?timeout=80s", body)


def count_waiting_threads(pid: int) -> int:
    dump = subprocess.run([JCMD, str(pid), "Thread.print"], capture_output=True, text=True).stdout
    return sum(stack.startswith('"search') and "closeScope0" in stack for stack in dump.split("\n\n"))


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    for serial in range(INDEX_COUNT):
        create_flushed_index(port, f"logs-{serial}")
    start = time.monotonic()
    waiting_counts = []
    with ThreadPoolExecutor(16) as pool:
        searches = [pool.submit(send_search, port, serial) for serial in range(400)]
        while not searches[-1].done():
            waiting_counts.append(count_waiting_threads(cluster.list_nodes()[0]["pid"]))
    statuses = {search.result() for search in searches}
    return any(waiting_counts) or not statuses <= {200, 429}, (
        f"{len(searches) / (time.monotonic() - start):.0f} searches/s got {sorted(statuses)}; "
        f"up to {max(waiting_counts, default=0)} search threads waited for a handshake in {len(waiting_counts)} dumps")


if not JCMD:
    print("SKIPPED: jcmd is missing")
    sys.exit(3)
run_case(run_scenario, processor_count=8, heap_mib=256)
