#!/usr/bin/env python3
"""Once health is green after a disk replacement, the cluster recovers from a crash of all nodes without an operator.

Steps: write to 900 shards on three nodes, and restart one node with an empty disk. As soon as health is green, kill all nodes
and start them.
Expected: every event is readable.
Actual: most shards are quarantined, because health was green before the replaced node had deleted its records of the loss.
--control also waits until `damaged/` is empty on that node. This case depends on timing.
"""
import os
import shutil
import time

from _operations import IS_CONTROL, get_count, run_case, start_nodes, store_events, wait_for_green
from common import call_api, log_message, send_request, wait_until

INDEX_COUNT, SHARD_COUNT, EVENT_COUNT = 30, 30, 100


def is_fully_replicated(port):
    health = send_request(port, "GET", "/_cluster/health")[1]
    return health.get("status") == "green" and health["active_shards"] == 3 * INDEX_COUNT * SHARD_COUNT


def run_steps(deployment):
    nodes = deployment.create_nodes(3, 3)
    port, replaced = nodes[0].port, nodes[1]
    start_nodes(nodes)
    for number in range(INDEX_COUNT):
        call_api(port, "PUT", f"/orders-{number}", {"settings": {"number_of_shards": SHARD_COUNT}})
        store_events(port, f"orders-{number}", range(EVENT_COUNT))
    wait_for_green(port)

    def count_loss_records():
        return len(os.listdir(replaced.data_directory + "/damaged"))

    replaced.stop()
    shutil.rmtree(replaced.data_directory)
    start_nodes([replaced])
    deadline = time.monotonic() + 60
    while not is_fully_replicated(port):
        if time.monotonic() > deadline:
            raise RuntimeError("timeout after 60 s: green health after the disk replacement")
    if IS_CONTROL:
        log_message("seconds from green health to an empty damaged/:", wait_until(lambda: not count_loss_records(), 60, "damaged/ is empty"))
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.kill()
    record_count = count_loss_records()
    start_nodes(nodes)

    def is_quarantined():
        problems = send_request(port, "GET", "/_cluster/health")[1].get("problems", [])
        return any(problem["check"] == "quarantined_copies" for problem in problems)

    def is_readable():
        return get_count(port, "orders-*") == INDEX_COUNT * EVENT_COUNT

    wait_until(lambda: is_quarantined() or is_readable(), 60, "the shards start or are quarantined")
    is_violated = wait_until(is_readable, 10) is None and is_quarantined()
    health = call_api(port, "GET", "/_cluster/health")
    return is_violated, (f"{record_count} records of the loss remained at green health; after the restart health is {health['status']}, "
                         f"with {health['unassigned_primary_shards']} of {INDEX_COUNT * SHARD_COUNT} shards lacking a primary")


run_case(run_steps)
