#!/usr/bin/env python3
"""Promise: writes that fit no heap budget get 429, and do not end the process.

Steps: create 1,400 indices of one shard on one node. Four clients write one bulk with a log record of 0.6 MB to each
index. The control sends the same bulks to 20 of the indices.
Expected: each bulk is stored or refused, and the node keeps running.
Actual: the writer of each shard keeps its last record, and the node exits with OutOfMemoryError.
This case depends on timing.
"""
import time
from concurrent.futures import ThreadPoolExecutor

from _memory import IS_CONTROL, build_random_bulk, check_survival, create_index, run_case, wait_until_green, write_bulk

INDEX_COUNT = 1400


def run_scenario(cluster):
    port = cluster.get_port("home")
    written_index_count = 20 if IS_CONTROL else INDEX_COUNT
    with ThreadPoolExecutor(4) as executor:
        list(executor.map(lambda number: create_index(port, f"logs-{number}"), range(INDEX_COUNT)))
        wait_until_green(port)
        start = time.monotonic()
        stored_count = sum(executor.map(
            lambda number: write_bulk(port, f"logs-{number % written_index_count}", build_random_bulk(600_000)), range(INDEX_COUNT)))
    return check_survival(cluster, f"{stored_count} of {INDEX_COUNT} bulks stored in {time.monotonic() - start:.0f} s")


run_case(run_scenario)
