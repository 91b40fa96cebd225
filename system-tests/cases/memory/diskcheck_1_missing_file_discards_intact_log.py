#!/usr/bin/env python3
"""Promise: a sole voter is salvaged at once if nothing is missing, and no log is deleted until another copy holds its operations.

Steps: with the store down, flush two segments of 10 documents in "small". Write 80 MiB to the unrelated index "large", while "small"
takes a few more writes. Kill the node, delete the first segment file of "small", and start the node. The log holds every operation
of "small". The control writes 8 MiB to "large".
Expected: "small" has all its documents, as at 034bf420.
Actual: it is quarantined, and its saved log omits the flushed operations.
"""
import glob
import os

from _memory import IS_CONTROL, MIB, build_random_bulk, create_index, run_case, write_bulk

from common import call_api, count_documents, log_message, send_request, wait_until


def run_scenario(cluster):
    port = cluster.get_port("home")
    cluster.run_command("kill", "home-store")
    create_index(port, "small")
    for serial in range(20):
        call_api(port, "PUT", f"/small/_doc/{serial}", {"serial": serial})
        if serial % 10 == 9:
            call_api(port, "POST", "/small/_flush")
    (first_file,) = glob.glob(cluster.list_nodes()[0]["data_dir"] + "/shards/*/0-*.segment")
    create_index(port, "large")
    expected_count = 20 + (8 if IS_CONTROL else 80)
    for serial in range(20, expected_count):
        call_api(port, "PUT", f"/small/_doc/{serial}", {"serial": serial})
        if not write_bulk(port, "large", build_random_bulk(MIB)):
            raise RuntimeError(f"bulk {serial} failed")
    cluster.run_command("kill", "home-0")
    os.remove(first_file)
    cluster.run_command("start", "home-store")
    cluster.run_command("start", "home-0")

    def has_documents():
        return count_documents(port, "small")[1] == expected_count

    if wait_until(has_documents, 20):
        return False, f"all {expected_count} documents of [small] are readable"
    call_api(port, "POST", "/small/_repair")
    if wait_until(has_documents, 10):
        return False, f"all {expected_count} documents of [small] are readable after _repair"
    health = send_request(port, "GET", "/_cluster/health")[1]
    log_message(health.get("problems"))
    call_api(port, "POST", "/small/_repair?shard=0&accept_data_loss=true")
    wait_until(lambda: count_documents(port, "small")[0] == 200, 20)
    return True, f"health {health.get('status')}; {count_documents(port, 'small')[1]} of {expected_count} documents after accept_data_loss"


run_case(run_scenario)
