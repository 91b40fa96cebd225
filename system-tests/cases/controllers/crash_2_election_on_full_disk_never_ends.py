"""crash-2: a controller that cannot store its vote stays a candidate for good, so a cluster has no Raft leader after its disks were full.

The Raft leader of three controllers is killed, and for 12 s the survivors' writes of their votes fail with ENOSPC. The two are a majority, and
docs/controller.md and docs/damage.md promise that they recover without a restart. --control injects no error.

--disk xfs or ext4 needs root, and really fills the disks: first those of the survivors, and in a second run all three while the leader pauses for 5 s.
--control then frees the space before the kill or the pause.
"""
from __future__ import annotations

import argparse
import contextlib
import json
import os
import signal
import time

from common import STREAM_TEMPLATE, call_api, count_documents, log_message, send_request, wait_until, write_events
from power import LIVENESS_SECONDS, LoopDisk, Node, PlainDisk, enter_mount_namespace, run_case, start_nodes

EVENT_COUNT = 500


def fill_disks(nodes: list[Node], seconds: float) -> None:
    deadline = time.monotonic() + seconds
    while time.monotonic() < deadline:
        for node in nodes:
            with open(node.disk.root + "/filler", "ab") as file:
                for size in (16 << 20, 1 << 20, 64 << 10, 4096):
                    with contextlib.suppress(OSError):
                        while True:
                            os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)
        time.sleep(0.05)


def free_disks(nodes: list[Node]) -> None:
    for node in nodes:
        with contextlib.suppress(FileNotFoundError):
            os.unlink(node.disk.root + "/filler")


def elect_on_full_disks(leader: Node, followers: list[Node], is_kill: bool, is_control: bool) -> None:
    nodes = [leader, *followers]
    full_nodes = followers if is_kill else nodes
    fill_disks(full_nodes, 3)
    if is_control:
        free_disks(nodes)
        full_nodes = []
    leader.send_signal(signal.SIGKILL if is_kill else signal.SIGSTOP)
    fill_disks(full_nodes, 5)
    leader.send_signal(signal.SIGCONT)
    fill_disks(full_nodes, 10)
    free_disks(nodes)


def elect_with_failing_writes(leader: Node, failing_nodes: list[Node]) -> None:
    deadline = time.monotonic() + 12
    while time.monotonic() < deadline:
        for node in failing_nodes:
            if not node.has_fault():
                node.set_fault("enospc", "create", 0, "raft-meta.tmp")
        leader.stop()
        time.sleep(0.01)
    for node in failing_nodes:
        node.clear_fault()


def run_scenario(options: argparse.Namespace, is_kill: bool) -> tuple[bool, str]:
    with start_nodes(3, lambda directory: LoopDisk(directory, options.disk, "600M") if options.disk else PlainDisk(directory)) as nodes:
        call_api(nodes[0].port, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
        if len(write_events(nodes[0].port, "ev-0", range(EVENT_COUNT))) != EVENT_COUNT:
            raise RuntimeError("the events were not acknowledged")
        leader_name = call_api(nodes[0].port, "GET", "/_cluster/controllers")["leader"]
        leader, *followers = sorted(nodes, key=lambda node: node.name != leader_name)
        if options.disk:
            elect_on_full_disks(leader, followers, is_kill, options.control)
        else:
            elect_with_failing_writes(leader, [] if options.control else followers)
        port = followers[0].port

        def is_taking_changes() -> bool:
            # A write alone can succeed on the leases of the former Raft leader.
            status = send_request(port, "PUT", "/_component_template/probe", {"template": {}}, timeout=10)[0]
            return status == 200 and bool(write_events(port, "ev-0", [EVENT_COUNT], timeout=3))

        seconds = wait_until(is_taking_changes, LIVENESS_SECONDS)
        for node in nodes:
            for line in [line for line in node.read_new_log() if " ERROR " in line][:2]:
                log_message(node.name, line)
        if seconds:
            return False, f"writes resumed {seconds} s after the space was freed"
        status = send_request(port, "GET", "/_cluster/controllers")[1]
        log_message(json.dumps(status))
        summary = (f"{LIVENESS_SECONDS} s after the space was freed, writes fail, _count gets {count_documents(port, 'ev-0')[0]}, the Raft leader is {status.get('leader')}, "
                   f"and the problems are {[controller.get('problem') for controller in status.get('controllers', [])]}")
        return True, summary


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--disk", choices=["xfs", "ext4"])
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    if arguments.disk:
        enter_mount_namespace()
        run_case(lambda: run_scenario(arguments, True), lambda: run_scenario(arguments, False))
    else:
        run_case(lambda: run_scenario(arguments, True))
