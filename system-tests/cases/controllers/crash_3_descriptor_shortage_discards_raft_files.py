"""crash-3: a controller that is short of file descriptors takes its intact Raft files for corrupt, and moves them aside.

Three controllers run with a limit of 1,024 descriptors. Clients hold more idle HTTP connections than that, and replace a few each second.
The Raft leader pauses now and then, which starts an election. Then the clients disconnect. No file was damaged, so no controller
may have discarded its log, and the cluster must answer again. Nodes that exit are restarted.

This case depends on timing. --control holds only 500 connections.
"""
from __future__ import annotations

import argparse
import collections
import contextlib
import glob
import json
import random
import resource
import signal
import socket
import threading
import time

from common import STREAM_TEMPLATE, call_api, count_documents, log_message, send_request, wait_until, write_events
from power import LIVENESS_SECONDS, Node, PlainDisk, run_case, start_nodes

EVENT_COUNT, DESCRIPTOR_LIMIT = 500, 1024


def count_descriptors(node: Node) -> int:
    return len(glob.glob(f"/proc/{node.process.pid}/fd/*"))


def hold_connections(node: Node, count: int, rate: float, stop_event: threading.Event) -> None:
    connections: collections.deque[socket.socket] = collections.deque()
    while not stop_event.is_set():
        with contextlib.suppress(OSError):
            connections.append(socket.create_connection(("127.0.0.1", node.port), 2))
        if len(connections) > count:
            stop_event.wait(random.expovariate(rate))
            connections.popleft().close()
    for connection in connections:
        connection.close()


def list_discarding_nodes(nodes: list[Node]) -> list[str]:
    return [node.name for node in nodes if glob.glob(node.data_directory + "/raft-corrupt-*/*/current/log_*")]


def run_scenario(options: argparse.Namespace) -> tuple[bool, str]:
    resource.setrlimit(resource.RLIMIT_NOFILE, (8192, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    with start_nodes(3, PlainDisk, environment={"LD_PRELOAD": ""}) as nodes:
        port = nodes[0].port
        call_api(port, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
        if len(write_events(port, "ev-0", range(EVENT_COUNT))) != EVENT_COUNT:
            raise RuntimeError("the events were not acknowledged")
        leader_name = call_api(port, "GET", "/_cluster/controllers")["leader"]
        stop_event = threading.Event()
        for node in nodes:
            resource.prlimit(node.process.pid, resource.RLIMIT_NOFILE, (DESCRIPTOR_LIMIT, DESCRIPTOR_LIMIT))
            count = 500 if options.control else DESCRIPTOR_LIMIT - count_descriptors(node) + 30
            threading.Thread(target=hold_connections, args=(node, count, options.rate, stop_event), daemon=True).start()
        time.sleep(3)
        deadline, victim = time.monotonic() + options.seconds, next(node for node in nodes if node.name == leader_name)
        while time.monotonic() < deadline and len(list_discarding_nodes(nodes)) < len(nodes):
            victim.send_signal(signal.SIGSTOP)
            time.sleep(2.5)
            victim.send_signal(signal.SIGCONT)
            time.sleep(3)
            victim = nodes[(nodes.index(victim) + 1) % len(nodes)]
            log_message([(node.process.poll(), count_descriptors(node)) for node in nodes], list_discarding_nodes(nodes))
        stop_event.set()

        def is_answering() -> bool:
            return count_documents(port, "ev-0", "max_staleness=0")[:2] == (200, EVENT_COUNT)

        for node in nodes:
            for line in [line for line in node.read_new_log() if "moved the Raft files" in line or "FailStop" in line][:1]:
                log_message(node.name, line)
        wait_until(lambda: is_answering() or not all(node.is_running() for node in nodes), LIVENESS_SECONDS)
        if not all(node.is_running() for node in nodes):
            log_message("restarting all nodes")
            for node in nodes:
                node.stop()
                node.start()
            wait_until(is_answering, LIVENESS_SECONDS)
        status = send_request(port, "GET", "/_cluster/controllers")[1]
        summary = f"controllers that discarded their log: {list_discarding_nodes(nodes)}; _count gets {count_documents(port, 'ev-0')[:2]}"
        if not is_answering():
            summary += "; controllers: " + json.dumps([[entry.get("last_log_index"), entry.get("problem")] for entry in status.get("controllers", [])])
        return bool(list_discarding_nodes(nodes)) or not is_answering(), summary


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    parser.add_argument("--seconds", type=int, default=90)
    parser.add_argument("--rate", type=float, default=4, help="connections that each client replaces per second")
    arguments = parser.parse_args()
    run_case(lambda: run_scenario(arguments))
