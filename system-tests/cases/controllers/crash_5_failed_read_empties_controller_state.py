"""crash-5: after one failed read at its start, a controller runs on an empty state, and stores that state as its Raft snapshot.

One of three controllers restarts cleanly. One open() of its snapshot's digest file fails with EIO; the file is intact. The node may exit or retry.
Later the cluster gets rolling restarts without any fault, until that controller leads. The cluster must keep its 500 events.

--nodes 1 uses a single node, which is restarted if it exits. --control injects no error.
"""
from __future__ import annotations

import argparse
import glob
import json
import os
import signal

from common import STREAM_TEMPLATE, call_api, count_documents, log_message, send_request, wait_until, write_events
from power import LIVENESS_SECONDS, Node, PlainDisk, get_health, is_green, run_case, start_nodes

EVENT_COUNT = 500
# The check of the files and Ratis each open the digest once before MetadataStateMachine does.
EARLIER_OPEN_COUNT = 2


def list_snapshots(node: Node) -> dict[str, int]:
    return {os.path.basename(path): os.path.getsize(path) for path in sorted(glob.glob(node.data_directory + "/raft/*/sm/snapshot*")) if "md5" not in path}


def get_leader(nodes: list[Node]) -> str | None:
    return next(filter(None, (send_request(node.port, "GET", "/_cluster/controllers", timeout=5)[1].get("leader") for node in nodes)), None)


def run_scenario(options: argparse.Namespace) -> tuple[bool, str]:
    with start_nodes(options.nodes, PlainDisk, environment={"POWER_WRITE_FAULTS": "1"}) as nodes:
        call_api(nodes[0].port, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
        if len(write_events(nodes[0].port, "ev-0", range(EVENT_COUNT))) != EVENT_COUNT:
            raise RuntimeError("the events were not acknowledged")
        victim = max(nodes, key=lambda node: node.name != get_leader(nodes))

        def is_healthy() -> bool:
            for node in nodes:
                if not node.is_running():
                    log_message(node.name, "exited with status", node.process.poll(), [line for line in node.read_new_log() if " ERROR " in line][-1:])
                    node.start()
            return is_green(nodes) and all(count_documents(node.port, "ev-0", "max_staleness=0")[:2] == (200, EVENT_COUNT) for node in nodes)

        victim.stop(signal.SIGTERM)
        log_message("snapshots of", victim.name, list_snapshots(victim))
        if not options.control:
            victim.set_fault("eio", "open", EARLIER_OPEN_COUNT, ".md5")
        victim.start()
        wait_until(lambda: not victim.has_fault(), 60, "the error was injected")
        has_held = wait_until(is_healthy, LIVENESS_SECONDS)
        log_message("after the failed read, the cluster is green and complete:", bool(has_held))
        for restart_count in range(12):
            if not has_held or (restart_count > 0 and get_leader(nodes) == victim.name):
                break
            node = victim if restart_count == 0 else next(node for node in nodes if node.name == get_leader(nodes))
            node.stop(signal.SIGTERM)
            node.start()
            has_held = wait_until(is_healthy, LIVENESS_SECONDS)
            log_message(f"restarted {node.name}; the leader is {get_leader(nodes)}; snapshots of {victim.name}: {list_snapshots(victim)}")
        if has_held and get_leader(nodes) != victim.name:
            raise RuntimeError(f"{victim.name} was never elected")
        if has_held:
            return False, f"{victim.name} leads, and the cluster has all {EVENT_COUNT} events"
        for node in nodes:
            log_message(node.name, [line for line in node.read_new_log() if " ERROR " in line or " WARN " in line][-1:], json.dumps(get_health(node)))
        return True, (f"{LIVENESS_SECONDS} s after the last restart, _count gets {[count_documents(node.port, 'ev-0') for node in nodes]}; the Raft leader is {get_leader(nodes)}; "
                      f"snapshots of {victim.name}: {list_snapshots(victim)}")


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=3)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    run_case(lambda: run_scenario(arguments))
