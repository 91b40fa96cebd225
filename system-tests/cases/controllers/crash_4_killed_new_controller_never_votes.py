"""crash-4: if the second controller is killed while it is being added, the cluster never elects a Raft leader again.

A cluster of two nodes has one controller. node-1 is added as docs/controller.md describes, and gets SIGKILL once its log has the entry that adds it.
It restarts on its intact disk. Both controllers then run, so the cluster must answer again. To widen the window, one fsync of node-0 takes 0.3 s.

--no-delay leaves that fsync alone, and kills node-1 as soon as the entry appears in its file. --control kills it after the change has finished.
"""
from __future__ import annotations

import argparse
import json
import time

from _growth import DOCUMENT_COUNT, has_joint_entry, restart_with_controllers, write_documents
from common import call_api, count_documents, log_message, send_request, wait_until
from power import LIVENESS_SECONDS, PlainDisk, run_case, start_nodes


def run_scenario(options: argparse.Namespace) -> tuple[bool, str]:
    with start_nodes(2, PlainDisk, environment={"LD_PRELOAD": ""} if options.no_delay else {}) as nodes:
        first, added = nodes
        wait_until(lambda: write_documents(first.port, "before") == DOCUMENT_COUNT, 60, "the documents are acknowledged")
        restart_with_controllers(added, nodes)
        time.sleep(3)
        call_api(first.port, "PUT", "/_cluster/controllers/node-1")
        if not options.control:
            first.set_fault("hang", "fsync", 0, "log_inprogress")
        deadline = time.monotonic() + 20
        while not has_joint_entry(added):
            if time.monotonic() > deadline:
                raise RuntimeError("node-1 did not get the entry that adds it")
        time.sleep(5 if options.control else 0 if options.no_delay else 0.3)
        added.stop()
        first.clear_fault()
        time.sleep(4)
        added.start()

        def is_answering() -> bool:
            return count_documents(first.port, "before", "max_staleness=0")[:2] == (200, DOCUMENT_COUNT)

        seconds = wait_until(is_answering, LIVENESS_SECONDS)
        if seconds:
            return False, f"the cluster answered {seconds} s after the restart"
        log_message(json.dumps(send_request(first.port, "GET", "/_cluster/controllers")[1]))
        for node in nodes:
            node.stop()
            node.start()
        wait_until(lambda: all(send_request(node.port, "GET", "/_cluster/controllers")[0] == 200 for node in nodes), 60, "both nodes answer")
        is_fixed_by_restart = bool(wait_until(is_answering, 10))
        for node in nodes:
            send_request(node.port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
        return True, (f"no Raft leader {LIVENESS_SECONDS} s after node-1 restarted; a restart of both nodes helps: {is_fixed_by_restart}; "
                      f"_trust_local_log on both helps: {bool(wait_until(is_answering, 15))}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for flag in ("--no-delay", "--control"):
        parser.add_argument(flag, action="store_true")
    arguments = parser.parse_args()
    run_case(lambda: run_scenario(arguments))
