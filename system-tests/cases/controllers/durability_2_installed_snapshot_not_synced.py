"""durability-2: a controller does not fsync a Raft snapshot that it receives, so a later power loss destroys its Raft files.

A cluster of three nodes grows from one controller to three, as docs/controller.md describes. Both requests are acknowledged, and the cluster is green.
Then all nodes lose power. No disk is damaged, so the cluster must start by itself. --disk xfs or ext4 needs root.
--control syncs the file systems before the power loss.
"""
from __future__ import annotations

import argparse
import glob
import json
import os
import time

from _growth import restart_with_controllers
from common import STREAM_TEMPLATE, call_api, count_documents, log_message, send_request, wait_until, write_events
from power import DISK_KINDS, LIVENESS_SECONDS, Node, create_disk, cut_power, enter_mount_namespace, is_green, run_case, start_nodes

EVENT_COUNT = 500


def list_snapshots(node: Node) -> dict[str, int]:
    return {os.path.basename(path): os.path.getsize(path) for path in glob.glob(node.data_directory + "/raft*/*/sm/snapshot*[0-9]") if "md5" not in path}


def run_scenario(options: argparse.Namespace) -> tuple[bool, str]:
    with start_nodes(3, lambda directory: create_disk(directory, options.disk), controller_count=1) as nodes:
        port = nodes[0].port
        call_api(port, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
        if len(write_events(port, "ev-0", range(EVENT_COUNT))) != EVENT_COUNT:
            raise RuntimeError("the events were not acknowledged")
        # The clean stop of node-0 writes a snapshot, which otherwise takes 4,096 Raft entries.
        for node in reversed(nodes):
            restart_with_controllers(node, nodes, "ev-0")
        start_time = time.monotonic()
        for node in nodes[1:]:
            call_api(port, "PUT", f"/_cluster/controllers/{node.name}")
        wait_until(lambda: is_green(nodes), 60, "the cluster is green")
        log_message("snapshot sizes:", [list_snapshots(node) for node in nodes])
        if options.control:
            for node in nodes:
                node.disk.mark_synced()
        delay = time.monotonic() - start_time
        cut_power(nodes)
        snapshots = [list_snapshots(node) for node in nodes]
        log_message(f"after a power loss {delay:.1f} s after the first request:", snapshots)
        for node in nodes:
            node.read_new_log()
            node.start()
        is_recovered = wait_until(lambda: count_documents(port, "ev-0")[:2] == (200, EVENT_COUNT), LIVENESS_SECONDS)
        for node in nodes:
            for line in [line for line in node.read_new_log() if "ERROR" in line or "orrupt" in line][:2]:
                log_message(node.name, line)
        if is_recovered:
            return False, f"the cluster restarted with all {EVENT_COUNT} events; snapshot sizes: {snapshots}"
        problems = [controller.get("problem") for controller in send_request(port, "GET", "/_cluster/controllers")[1].get("controllers", [])]
        return True, f"{LIVENESS_SECONDS} s after the power loss _count gets {count_documents(port, 'ev-0')[0]}; snapshot sizes: {snapshots}; problems: {json.dumps(problems)}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", choices=DISK_KINDS, default="tracked")
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    if arguments.disk != "tracked":
        enter_mount_namespace()
    run_case(lambda: run_scenario(arguments))
