#!/usr/bin/env python3
"""Promise: a fault in one shard copy never stops its node.

Steps: write 640 MiB of log records to the index "large", while "small" takes a few writes, which keeps the log
segments. Kill the node, delete the first segment file of "large", and start the node. The control deletes nothing.
Expected: the node starts and "small" has its documents.
Actual: the start ends with OutOfMemoryError.
"""
import glob
import os

from _memory import IS_CONTROL, MIB, build_random_bulk, check_survival, count_heap_errors, create_index, require_survival, run_case, write_bulk

from common import send_request, wait_until

RECORD_BYTES = 560_000


def run_scenario(cluster):
    port = cluster.get_port("home")
    create_index(port, "small")
    create_index(port, "large")
    acknowledged_count = 0
    for serial in range(640 * MIB // RECORD_BYTES):
        if serial % 5 == 0:
            acknowledged_count += send_request(port, "POST", "/small/_doc", {"serial": serial})[0] == 201
        if not write_bulk(port, "large", build_random_bulk(RECORD_BYTES)):
            raise RuntimeError(f"bulk {serial} failed")
    require_survival(cluster)
    cluster.run_command("kill", "home-0")
    first_file = max(glob.glob(cluster.list_nodes()[0]["data_dir"] + "/shards/*/0-*.segment"), key=os.path.getsize)
    if not IS_CONTROL:
        os.remove(first_file)

    def has_documents():
        return send_request(port, "GET", "/small/_count")[1].get("count", -1) >= acknowledged_count

    cluster.run_command("start", "home-0", check=False)
    wait_until(lambda: count_heap_errors(cluster) or has_documents(), 60)
    is_violated, summary = check_survival(cluster, f"{acknowledged_count} documents in [small]", 15)
    return is_violated or not has_documents(), summary


run_case(run_scenario)
