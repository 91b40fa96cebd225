#!/usr/bin/env python3
"""Promise: requests within the limits do not stall the node's other writes; a backlog gets 429.

Steps: store one document of 4 MB with 350,000 members. Send it 200 small updates, one every 30 ms, and then one write
to another index. In the control the updated document is small.
Expected: that write is answered within MAX_WRITE_SECONDS.
"""
import threading
import time

from _limits import Result, send_for_status
from _memory import IS_CONTROL, create_index, run_case, to_json
from common import Cluster, call_api

MEMBER_COUNT, UPDATE_COUNT, MAX_WRITE_SECONDS = 350_000, 200, 15


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    for name in ("manifests", "parcels"):
        create_index(port, name)
    call_api(port, "PUT", "/manifests/_doc/1", to_json({f"p{number:x}": 1 for number in range(10 if IS_CONTROL else MEMBER_COUNT)}))
    update = {"doc": {"seen": 1}, "detect_noop": False}
    for _ in range(UPDATE_COUNT):
        threading.Thread(target=send_for_status, args=(port, "POST", "/manifests/_update/1", update), daemon=True).start()
        # Requests that arrive together would share one worker.
        time.sleep(0.03)
    start = time.monotonic()
    status = send_for_status(port, "POST", "/parcels/_doc", {}, timeout=MAX_WRITE_SECONDS)
    return status not in (201, 429), f"the write to another index got {status or 'no response'} after {time.monotonic() - start:.1f} s"


run_case(run_scenario)
