#!/usr/bin/env python3
"""Promise: an older node is refused, changes no data, and rejoins once it is upgraded.

Steps: start three controllers on $CONVOY_PREVIOUS, write 100 events, upgrade them, and wait for the feature level to rise.
Stop them, and start $CONVOY_PREVIOUS on each, which exits. Start the current release again.
Expected: the cluster serves its 100 events.
Actual: the earlier release has moved each node's Raft files to raft-corrupt-* before it refused the boot record. No controller has
a log, and the cluster answers 503.
--control leaves the rollback out.
"""
import os

from _operations import IS_CONTROL, get_count, get_feature_level, run_case, start_nodes, stop_nodes, store_events, wait_for_green

from common import count_documents, log_message, wait_until


def run_steps(deployment):
    previous_launcher = os.environ["CONVOY_PREVIOUS"]
    nodes = deployment.create_nodes(3, 3)
    port = nodes[0].port
    start_nodes(nodes, previous_launcher)
    store_events(port, "orders", range(100))
    stop_nodes(nodes)
    start_nodes(nodes)
    wait_until(lambda: all((get_feature_level(node.port) or 0) > 1 for node in nodes), 60, "the feature level rises")
    store_events(port, "later", range(10))
    wait_for_green(port)
    stop_nodes(nodes)
    if not IS_CONTROL:
        for node in nodes:
            node.start(previous_launcher)
        wait_until(lambda: not any(node.is_running() for node in nodes), 30)
        log_message("exit statuses of the earlier release:", [node.process.poll() for node in nodes])
        stop_nodes(nodes)
    moved_count = sum(any(name.startswith("raft-corrupt-") for name in os.listdir(node.data_directory)) for node in nodes)
    for node in nodes:
        node.start()
    is_served = wait_until(lambda: get_count(port, "orders") == 100, 35)
    return not is_served, (f"{moved_count} of 3 controllers had their Raft files moved aside; on the current release, "
                           f"(status, count of 100) is {count_documents(port, 'orders')[:2]}")


run_case(run_steps)
