"""crash-6: two intact controllers elect no leader, even after `_trust_local_log`, if the third answered their poll and then died.

All three controllers crash while the Raft leader has an entry that no other has stored. All restart, and the former leader dies for good
during the first election. The other two are a majority with every committed entry. They must elect a leader, at the latest after
`_trust_local_log`, which docs/controller.md names for this case. --control leaves the uncommitted entry out.
"""
from __future__ import annotations

import argparse
import json
import signal

from common import call_api, log_message, send_request, wait_until
from power import LIVENESS_SECONDS, Node, PlainDisk, run_case, start_nodes


def get_status(node: Node) -> dict:
    return send_request(node.port, "GET", "/_cluster/controllers", timeout=8)[1]


def run_scenario(options: argparse.Namespace) -> tuple[bool, str]:
    with start_nodes(3, PlainDisk) as nodes:
        call_api(nodes[0].port, "PUT", "/_component_template/first", {"template": {}})
        leader_name = get_status(nodes[0])["leader"]
        leader, *followers = sorted(nodes, key=lambda node: node.name != leader_name)
        if options.control:
            leader.stop()
        for node in followers:
            node.send_signal(signal.SIGSTOP)
        send_request(leader.port, "PUT", "/_component_template/second", {"template": {}}, timeout=0.5)
        for node in nodes:
            node.stop()
        for node in followers:
            node.start()
        wait_until(lambda: all(get_status(node).get("controllers") for node in followers), 90, "the followers answer")
        leader.set_fault("stop", "create", 0, "raft-meta.tmp")
        leader.start()
        wait_until(leader.is_stopped, 60, "the former leader takes part in an election")
        leader.stop()

        def has_leader() -> bool:
            return send_request(followers[0].port, "GET", "/_component_template/first", timeout=3)[0] == 200

        if wait_until(has_leader, 20):
            return False, "the two controllers elected a leader"
        log_message(json.dumps(get_status(followers[0])))
        for node in followers:
            call_api(node.port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
        if wait_until(has_leader, LIVENESS_SECONDS):
            return False, "the two controllers elected a leader after _trust_local_log"
        problems = {entry["name"]: entry.get("problem") for entry in get_status(followers[0])["controllers"] if entry["name"] != leader.name}
        return True, f"no Raft leader {LIVENESS_SECONDS} s after _trust_local_log on both running controllers; problems: {problems}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    run_case(lambda: run_scenario(arguments))
