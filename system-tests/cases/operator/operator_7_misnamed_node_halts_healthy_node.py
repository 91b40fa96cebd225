#!/usr/bin/env python3
"""Promise: an invalid configuration stops the node that has it. `node_name` is fixed for a data directory.

Steps: start a controller and the data nodes home-1 and home-2. Restart home-2 on its own disk with `node_name: home-1`.
Expected: the misnamed process is refused, and home-1 keeps running.
Actual: the misnamed process registers before it checks its disk. Both processes exit with status 70, and the shard
loses its majority.
--control restarts home-2 under its own name.
"""
from _operations import IS_CONTROL, run_case, start_nodes, store_events, wait_for_green

from common import log_message, wait_until, write_events


def run_steps(deployment):
    nodes = controller, healthy, misnamed = deployment.create_nodes(3, 1)
    start_nodes(nodes)
    store_events(controller.port, "orders", range(100))
    wait_for_green(controller.port)
    misnamed.stop()
    if not IS_CONTROL:
        misnamed.name = healthy.name
    misnamed.start()
    wait_until(lambda: misnamed.has_joined() or not misnamed.is_running(), 30)
    wait_until(lambda: not healthy.is_running(), 6)
    log_message(healthy.find_log_lines("another process"), misnamed.find_log_lines("data_dir belongs"))
    acknowledged_count = len(write_events(controller.port, "orders", range(100, 110), timeout=10))
    return not healthy.is_running() or acknowledged_count < 10, (
        f"exit status of the healthy home-1: {healthy.process.poll()}, of the restarted node: {misnamed.process.poll()}; "
        f"{acknowledged_count} of 10 later writes were acknowledged")


run_case(run_steps)
