#!/usr/bin/env python3
"""Promise: a bulk within the limits does not stall the node's other writes.

Steps: four clients each send a bulk with timeout=2s of 10 million lines that are no JSON, and close their connections after 5 s.
Then send a valid bulk of 2 MB. In the control the lines are blank.
Expected: the valid bulk is answered within MAX_WRITE_SECONDS.
"""
import time

from _limits import Result, send_concurrently, send_for_status
from _memory import IS_CONTROL, build_random_bulk, create_index, run_case
from common import Cluster

LINE_COUNT, MAX_WRITE_SECONDS = 10_000_000, 30


def run_scenario(cluster: Cluster) -> Result:
    port = cluster.get_port("home")
    create_index(port, "parcels")
    send_concurrently(port, "/parcels/_bulk?timeout=2s", (b" \n" if IS_CONTROL else b"x\n") * LINE_COUNT, 4, timeout=5)
    start = time.monotonic()
    status = send_for_status(port, "POST", "/parcels/_bulk", build_random_bulk(1_500_000), timeout=MAX_WRITE_SECONDS)
    return status != 200, f"the valid bulk got {status or 'no response'} after {time.monotonic() - start:.1f} s"


run_case(run_scenario)
