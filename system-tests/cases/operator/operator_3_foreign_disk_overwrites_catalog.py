#!/usr/bin/env python3
"""Promise: one controller's wrong disk must not destroy what a majority holds.

Steps: run a first cluster of three controllers, restart it four times so that its Raft term is higher, and keep the
disk of home-2. Create a second cluster from the same configuration, write 500 events, and kill its nodes. Start it with
the first cluster's disk on home-2 for 15 s. Stop it, put the right disk back, and start it again.
Expected: the foreign disk is refused, and the cluster serves its 500 events once every node has its own disk.
Actual: home-2 wins the election and replaces the Raft logs of home-0 and home-1. The cluster does not come back.
--control starts home-2 on an empty disk in place of the foreign one.
"""
import os
import shutil
import time

from _operations import IS_CONTROL, get_count, run_case, start_nodes, stop_nodes, store_events, wait_for_green

from common import call_api, count_documents, log_message, wait_until


def run_steps(deployment):
    nodes = deployment.create_nodes(3, 3)
    foreign_disk, own_disk = deployment.directory + "/foreign", deployment.directory + "/own"
    for boot in range(5):
        start_nodes(nodes)
        for number in range(15):
            call_api(nodes[0].port, "PUT", f"/_index_template/staging-{boot}-{number}", {"index_patterns": [f"staging-{boot}-{number}"]})
        foreign_uuid = call_api(nodes[0].port, "GET", "/")["cluster_uuid"]
        for node in nodes:
            node.kill()
    os.rename(nodes[2].data_directory, foreign_disk)
    for node in nodes[:2]:
        shutil.rmtree(node.data_directory)

    start_nodes(nodes)
    own_uuid = call_api(nodes[0].port, "GET", "/")["cluster_uuid"]
    store_events(nodes[0].port, "orders", range(500))
    wait_for_green(nodes[0].port)
    for node in nodes:
        node.process.kill()
    for node in nodes:
        node.process.wait()
    log_message("own UUID", own_uuid, "foreign UUID", foreign_uuid)

    os.rename(nodes[2].data_directory, own_disk)
    if not IS_CONTROL:
        os.rename(foreign_disk, nodes[2].data_directory)
    for node in nodes:
        node.start()
    time.sleep(15)
    log_message("exit statuses with the wrong disk:", [node.process.poll() for node in nodes])
    stop_nodes(nodes)

    shutil.rmtree(nodes[2].data_directory, ignore_errors=True)
    os.rename(own_disk, nodes[2].data_directory)
    for node in nodes:
        node.start()
    is_served = wait_until(lambda: any(get_count(node.port, "orders") == 500 for node in nodes), 35)
    states = {node.name: (node.process.poll(), count_documents(node.port, "orders")[:2]) for node in nodes}
    for node in nodes:
        log_message(node.name, node.find_log_lines("data_dir belongs")[-1:])
    return not is_served, f"with every node on its own disk again, (exit status, (HTTP status, count of 500)): {states}"


run_case(run_steps)
