"""Promise: if the leader does not answer, a forwarded write gets a 503 that says whether it may be stored.

Steps: 8 clients write through east-0. Pause home, send SIGTERM to east-0, and resume home once east-0 has ended.
Expected: each request that was sent before the signal gets 201 or 503.
Actual: after 5 s the node closes the connections without a response.
--control resumes home after 2 s, within the node's 5 s drain timeout.
This case depends on timing.
"""
import collections
import os
import signal
import threading
import time

from _writes import IS_CONTROL, BulkWriters, terminate_node

from common import call_api, count_documents, wait_until
from faults import run_fault_scenario


def run_case(cluster):
    home_port, east_port, home_pid = cluster.get_port("home"), cluster.get_port("east"), cluster.list_nodes("home")[0]["pid"]
    call_api(home_port, "PUT", "/parcels/_doc/1", {"serial": 0})
    wait_until(lambda: count_documents(east_port, "parcels")[1] == 1, 30, "east follows home")
    writers = BulkWriters([east_port] * 8, "/parcels/_bulk?timeout=10s", '{"index":{}}\n{"serial":1}\n')
    time.sleep(1.5)
    os.kill(home_pid, signal.SIGSTOP)
    try:
        time.sleep(0.5)
        if IS_CONTROL:
            threading.Timer(1.5, os.kill, (home_pid, signal.SIGCONT)).start()
        signal_time = time.monotonic()
        stop_seconds = terminate_node(cluster, "east-0")
    finally:
        os.kill(home_pid, signal.SIGCONT)
    statuses = collections.Counter(status for start, status, _ in writers.stop() if start < signal_time)
    time.sleep(2)
    return bool(set(statuses) - {201, 503}), (f"statuses of requests sent before the signal (0: no response): {dict(statuses)}; the node ended "
                                              f"after {stop_seconds} s; home stored {count_documents(home_port, 'parcels')[1] - 1}")


run_fault_scenario(run_case, 2, 1)
