"""crash-1: after a power loss during `PUT /_cluster/controllers/{node}`, the first controller discards its current Raft files.

A cluster of three nodes has one controller. node-1 is added as docs/controller.md describes. The power of node-0 and node-1 fails while
node-0 fsyncs the Raft entry that adds node-1, which node-1 has already stored. node-0 starts first, and acknowledges a new index with 200 documents.
Then node-1 starts. No disk is old or damaged, so those documents must stay. --disk xfs or ext4 needs root.

A second run replaces the power loss by a SIGKILL of node-0 alone, whose file lists both controllers. It must restart without an operator.
--store gives the cluster an object store. --control cuts the power, or kills, after the change has finished.
"""
from __future__ import annotations

import argparse
import glob
import json
import os
import time

from _growth import DOCUMENT_COUNT, has_joint_entry, restart_with_controllers, write_documents
from common import call_api, count_documents, log_message, send_request, wait_until
from power import DISK_KINDS, LIVENESS_SECONDS, create_disk, cut_power, enter_mount_namespace, run_case, start_nodes


def run_scenario(options: argparse.Namespace, is_kill: bool) -> tuple[bool, str]:
    with start_nodes(3, lambda directory: create_disk(directory, options.disk), options.store, controller_count=1) as nodes:
        first, added = nodes[:2]
        wait_until(lambda: write_documents(first.port, "before") == DOCUMENT_COUNT, 60, "the documents are acknowledged")
        if is_kill:
            restart_with_controllers(first, nodes[:2])
        restart_with_controllers(added, nodes[:2])
        time.sleep(5)
        call_api(first.port, "PUT", "/_cluster/controllers/node-1")
        if not options.control:
            first.set_fault("hang", "fsync", 0, "log_inprogress")
        wait_until(lambda: has_joint_entry(added), 20, "node-1 has the entry that adds it")
        time.sleep(5 if options.control else 0.3)
        if not options.control and not first.is_hanging():
            raise RuntimeError("the change finished before the fault was set")
        if is_kill:
            first.stop()
            first.clear_fault()
        else:
            cut_power([first, added])
        first.read_new_log()
        first.start()
        indices = ["before"]
        if not is_kill:
            # A refusal until node-1 returns is correct too.
            if wait_until(lambda: write_documents(first.port, "after") == DOCUMENT_COUNT, 40):
                indices.append("after")
            log_message("acknowledged before node-1 starts:", indices)
            added.start()
            wait_until(lambda: send_request(added.port, "GET", "/_cluster/controllers")[0] == 200, 60, "node-1 answers")
            time.sleep(8)

        def count_all() -> dict[str, tuple]:
            return {index: count_documents(first.port, index, "max_staleness=0")[:2] for index in indices}

        if wait_until(lambda: set(count_all().values()) == {(200, DOCUMENT_COUNT)}, LIVENESS_SECONDS):
            return False, f"the cluster recovered by itself: {count_all()}"
        for line in [line for line in first.read_new_log() if " ERROR " in line][:3]:
            log_message(line)
        summary = f"without an operator: {count_all()}, exit statuses {[node.process.poll() for node in nodes]}, node-0 has {[os.path.basename(path) for path in glob.glob(first.data_directory + '/raft-*')]}"
        log_message(summary, json.dumps(send_request(added.port, "GET", "/_cluster/controllers")[1]))
        for node in (added, first):
            send_request(node.port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")

        def has_recovered() -> bool:
            for node in nodes:
                if not node.is_running():
                    node.start()
            return count_all()["before"] == (200, DOCUMENT_COUNT)

        wait_until(has_recovered, 20)
        return True, f"{summary}; after _trust_local_log on both: {count_all()}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", choices=DISK_KINDS, default="tracked")
    for flag in ("--store", "--control"):
        parser.add_argument(flag, action="store_true")
    arguments = parser.parse_args()
    if arguments.disk != "tracked":
        enter_mount_namespace()
    run_case(lambda: run_scenario(arguments, False), lambda: run_scenario(arguments, True))
