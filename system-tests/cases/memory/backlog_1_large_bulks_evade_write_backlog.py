#!/usr/bin/env python3
"""Promise: writes get 429 while the primaries have a backlog (limits.md).

Steps: 32 clients send bulks of 40,000 documents to one shard for 20 s, on a heap of 4 GiB. The control has one client.
Expected: the node refuses bulks for its backlog, or acknowledges each within MAX_BULK_SECONDS.
Before the fix: the bulks wait outside the write queue, and only the heap budget refuses any.
This case depends on timing.
"""
import random
import time
from concurrent.futures import ThreadPoolExecutor

from _limits import Result
from _memory import IS_CONTROL, run_case, send_and_discard, to_json, write_bulk
from common import Cluster, call_api

CLIENT_COUNT, DOCUMENT_COUNT, LOAD_SECONDS, MAX_BULK_SECONDS = 1 if IS_CONTROL else 32, 40_000, 20, 4
BACKLOG_REASONS = ("receives writes faster", "wait for the primaries")


def send_bulks(port: int, body: bytes, deadline: float) -> list[tuple[int, float, str]]:
    """Returns the status, the duration in seconds and the start of each response."""
    responses = []
    while (start := time.monotonic()) < deadline:
        status, _, prefix = send_and_discard(port, "POST", "/parcels/_bulk?filter_path=errors,error.reason", body)
        responses.append((status, time.monotonic() - start, prefix))
        if status != 200:
            time.sleep(1)
    return responses


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    call_api(port, "PUT", "/parcels", {"settings": {"number_of_shards": 1}})
    body = "".join('{"index":{}}\n' + to_json({f"field{number}": random.randrange(1000) for number in range(22)}) + "\n"
                   for _ in range(DOCUMENT_COUNT)).encode()
    if not write_bulk(port, "parcels", body, timeout=60):
        raise RuntimeError("the first bulk failed")
    deadline = time.monotonic() + LOAD_SECONDS
    with ThreadPoolExecutor(CLIENT_COUNT) as pool:
        responses = sum(pool.map(lambda _: send_bulks(port, body, deadline), range(CLIENT_COUNT)), [])
    durations = [seconds for status, seconds, _ in responses if status == 200]
    refusal_count = sum(any(reason in prefix for reason in BACKLOG_REASONS) for _, _, prefix in responses)
    max_seconds = max(durations, default=0)
    return refusal_count == 0 and max_seconds > MAX_BULK_SECONDS, (
        f"{len(durations)} bulks took up to {max_seconds:.1f} s, and {refusal_count} got 429 for the backlog")


run_case(run_scenario, heap_mib=4096)
