#!/usr/bin/env python3
"""Promise (compaction.md): compaction keeps a shard that takes updates near the size of its live documents.

Steps: index 100 documents, with index.compaction.erasure_delay and seal_delay at 1s. Send 500,000 partial updates
that change nothing, flush, and wait up to 45 s. The control sends the same updates with detect_noop: false.
Expected: the shard's files shrink to less than 4 MiB.
Actual: each no-op is logged and no compaction starts, so the files keep all of them.
"""
import os

from _memory import IS_CONTROL, MIB, create_index, run_case, to_json, write_bulk

from common import call_api, wait_until

MAX_SHARD_BYTES = 4 * MIB


def measure_shard_bytes(cluster):
    byte_count = 0
    for directory, _, names in os.walk(cluster.list_nodes()[0]["data_dir"]):
        for name in names:
            try:
                byte_count += os.path.getsize(f"{directory}/{name}") if name.endswith(".segment") else 0
            except FileNotFoundError:
                return measure_shard_bytes(cluster)
    return byte_count


def run_scenario(cluster):
    port = cluster.get_port("home")
    create_index(port, "devices", **{"index.compaction.erasure_delay": "1s", "index.compaction.seal_delay": "1s"})
    document = {f"attribute_{number}": number for number in range(10)}
    call_api(port, "POST", "/devices/_bulk", "".join(f'{{"index":{{"_id":"d{number}"}}}}\n{to_json(document)}\n' for number in range(100)))
    call_api(port, "POST", "/devices/_flush")
    initial_bytes = measure_shard_bytes(cluster)
    update = to_json({"doc": document, "detect_noop": not IS_CONTROL})
    body = "".join(f'{{"update":{{"_id":"d{number % 100}"}}}}\n{update}\n' for number in range(5000))
    if not all(write_bulk(port, "devices", body) for _ in range(100)):
        raise RuntimeError("a bulk of updates failed")
    call_api(port, "POST", "/devices/_flush")
    is_violated = wait_until(lambda: measure_shard_bytes(cluster) < MAX_SHARD_BYTES, 45) is None
    return is_violated, f"100 documents took {initial_bytes} bytes, and {measure_shard_bytes(cluster)} after 500,000 updates"


run_case(run_scenario)
