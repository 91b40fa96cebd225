#!/usr/bin/env python3
"""No unreadable file is deleted until another copy holds its operations or the loss is accepted.

Steps: restart a cluster with one controller, write 500 events to a new index, and kill the node. Zero the first sector
of the open Raft log segment. Start the node up to three times, as a supervisor does.
Expected: the node serves the events, or refuses to start and keeps the segment and the shard's files.
Actual: Ratis deletes the segment. The first start fails, and the second deletes the index and its stored objects.
--control leaves the segment intact.
"""
import glob
import sys
import time

from common import call_api, count_documents, write_events
from faults import get_health, run_fault_scenario

SECTOR_BYTES = 512


def run_steps(cluster):
    port, data_directory = cluster.get_port("home"), cluster.list_nodes()[0]["data_dir"]
    cluster.run_command("down")
    cluster.run_command("up")
    if len(write_events(port, "orders", range(500), timeout=40)) != 500:
        raise RuntimeError("orders did not acknowledge 500 events")
    call_api(port, "POST", "/orders/_flush")
    cluster.run_command("kill", "home-0")
    object_pattern = cluster.directory + "/home-store/data/convoy/*/*-0/*"
    object_count = len(glob.glob(object_pattern))
    if "--control" not in sys.argv:
        (segment,) = glob.glob(data_directory + "/raft/*/current/log_inprogress_*")
        with open(segment, "r+b") as file:
            file.write(bytes(SECTOR_BYTES))
    for _ in range(3):
        cluster.run_command("start", "home-0", check=False)
        time.sleep(3)
        if get_health(port):
            break
    status, count, detail = count_documents(port, "orders")
    remaining_count = len(glob.glob(object_pattern))
    is_violated = status == 404 or (status == 200 and count != 500) or remaining_count < object_count
    return is_violated, (f"health {get_health(port)}, count {(status, count, detail)}, "
                         f"{remaining_count} of {object_count} stored objects remain")


run_fault_scenario(run_steps, 1, 1)
