"""durability-1: a power loss during the write of one Raft entry makes the whole Raft log unusable.

The power fails while the controllers fsync an entry that spans two pages: the first page is on the disk, and the second is not.
Nothing that was fsynced is damaged, and the entry was never acknowledged. The nodes must start again and serve every acknowledged write.
It runs with one controller, and with three. --control loses both pages.
"""
from __future__ import annotations

import argparse
import glob
import json
import os
import random
import signal
import threading
import time
from collections.abc import Callable

from common import STREAM_TEMPLATE, call_api, count_documents, log_message, send_request, wait_until, write_events
from power import LIVENESS_SECONDS, PAGE_BYTES, Node, TrackedDisk, cut_power, get_health, is_green, read_bytes, run_case, start_nodes

EVENT_COUNT = 500


def find_log(node: Node) -> str:
    return glob.glob(node.data_directory + "/raft/*/current/log_inprogress_*")[0]


def list_dirty_pages(current: bytes, synced: bytes) -> list[int]:
    return [offset for offset in range(0, len(current), PAGE_BYTES) if current[offset:offset + PAGE_BYTES] != synced[offset:offset + PAGE_BYTES]]


def wait_for_large_entry(nodes: list[Node], send_change: Callable[[], object]) -> dict[Node, list[int]]:
    """Returns the dirty pages of each node that waits in the fsync of an entry that spans two pages."""
    synced = {node: read_bytes(find_log(node)) for node in nodes}
    dirty_pages: dict[Node, list[int]] = {}
    for node in nodes:
        node.set_fault("hang", "fsync", 0, "log_inprogress")
    threading.Thread(target=send_change, daemon=True).start()
    deadline = time.monotonic() + 15
    while len(dirty_pages) < len(nodes) and time.monotonic() < deadline:
        for node in nodes:
            if node not in dirty_pages and node.is_hanging():
                current = read_bytes(find_log(node))
                pages = list_dirty_pages(current, synced[node])
                if len(pages) > 1:
                    dirty_pages[node], deadline = pages, min(deadline, time.monotonic() + 0.5)
                else:
                    synced[node] = current
                    node.set_fault("hang", "fsync", 0, "log_inprogress")
                    node.end_hang()
        time.sleep(0.01)
    return dirty_pages


def write_back_first_page(node: Node, dirty: list[int]) -> None:
    """Makes the first dirty page of the Raft log durable, as a disk does that loses power in the middle of the fsync."""
    path = find_log(node)
    current = read_bytes(path)
    log_message(node.name, "dirty pages at", dirty)
    with open(f"{node.disk.shadow}/{node.disk.list_keys()[path]}", "r+b") as file:
        os.pwrite(file.fileno(), current[dirty[0]:dirty[0] + PAGE_BYTES], dirty[0])


def run_scenario(node_count: int, is_control: bool) -> tuple[bool, str]:
    with start_nodes(node_count, lambda directory: TrackedDisk(directory, directory_loss=0)) as nodes:
        port = nodes[0].port
        call_api(port, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
        if len(write_events(port, "ev-0", range(EVENT_COUNT))) != EVENT_COUNT:
            raise RuntimeError("the events were not acknowledged")
        wait_until(lambda: is_green(nodes), 60, "the cluster is green")
        time.sleep(3)
        template = {"template": {"mappings": {"properties": {"f" + random.randbytes(8).hex(): {"type": "long"} for _ in range(600)}}}}
        torn_nodes = wait_for_large_entry(nodes, lambda: log_message("PUT gets", send_request(port, "PUT", "/_component_template/wide", template)))
        for node in nodes:
            node.send_signal(signal.SIGSTOP)
        if len(torn_nodes) <= len(nodes) // 2:
            raise RuntimeError(f"only {len(torn_nodes)} controllers wrote the entry")
        if not is_control:
            for node in torn_nodes:
                write_back_first_page(node, torn_nodes[node])
        cut_power(nodes)
        for node in nodes:
            node.read_new_log()
            node.start()
        wait_until(lambda: not any(node.is_running() for node in nodes) or count_documents(port, "ev-0")[:2] == (200, EVENT_COUNT), LIVENESS_SECONDS)
        for node in nodes:
            for line in [line for line in node.read_new_log() if "ERROR" in line or "orrupt" in line][:3]:
                log_message(node.name, line)
        status, count, reason = count_documents(port, "ev-0")
        if (status, count) == (200, EVENT_COUNT):
            return False, f"the cluster restarted with all {EVENT_COUNT} events"
        controllers = send_request(port, "GET", "/_cluster/controllers")[1]
        log_message("controllers:", json.dumps(controllers))
        result = f"exit statuses {[node.process.poll() for node in nodes]}, _count gets {status} {count} {reason}"
        if all(node.is_running() for node in nodes):
            for node in nodes:
                send_request(node.port, "POST", "/_cluster/controllers/_trust_local_log?accept_data_loss=true")
            wait_until(lambda: get_health(nodes[0]).get("status"), 40)
            result += f"; after _trust_local_log it gets {count_documents(port, 'ev-0')}"
        return True, f"after a torn write on {len(torn_nodes)} of {len(nodes)} controllers: {result}"


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--control", action="store_true")
    arguments = parser.parse_args()
    run_case(lambda: run_scenario(1, arguments.control), lambda: run_scenario(3, arguments.control))
