#!/usr/bin/env python3
"""Promise: `_trust_local_log` revives a cluster, and writes acknowledged afterwards survive any failover.

Steps: controller S, the Raft leader, stops and misses an election and 10 catalog changes. R is shut down, and E loses its Raft
files. Start S and E, and send `_trust_local_log` to S, and to E if the cluster stays down. Write 500 events to a new index.
R then returns with its disk. Restart the Raft leader until R leads.
Expected: R takes the revived catalog, or is refused. The 500 events stay. Only the 10 earlier changes were given up.
Actual: both histories use the same Raft term, so R keeps the abandoned catalog under the new log. Once R leads, a restarted
node answers 404 for the index.
--control starts R without its Raft files.
"""
import shutil
import time

from _operations import IS_CONTROL, get_count, get_raft_leader, run_case, start_nodes, store_events, wait_for_green

from common import call_api, count_documents, log_message, send_request, wait_until


def run_steps(deployment):
    nodes = deployment.create_nodes(3, 3)
    start_nodes(nodes)
    leader_name = get_raft_leader(nodes[0].port)
    returning, emptied, survivor = sorted(nodes, key=lambda node: node.name == leader_name)
    store_events(survivor.port, "before", range(10))
    wait_for_green(survivor.port)
    survivor.stop()
    for number in range(10):
        call_api(returning.port, "PUT", f"/_index_template/missed-{number}", {"index_patterns": [f"missed-{number}"]})
    returning.stop()
    emptied.kill()
    shutil.rmtree(emptied.data_directory + "/raft")

    emptied.start()
    survivor.start()
    path = "/_cluster/controllers/_trust_local_log?accept_data_loss=true"
    for node in (survivor, emptied):
        wait_until(lambda: send_request(node.port, "GET", "/_cluster/controllers")[0] == 200, 40, f"{node.name} opens its port")
    for node in (survivor, emptied):
        status, response = send_request(node.port, "POST", path)
        log_message("_trust_local_log on", node.name, status, response)
        if 400 <= status < 500:
            return False, f"_trust_local_log on {node.name} was refused with {status}"
        if wait_until(survivor.has_joined, 6):
            break
    wait_until(lambda: survivor.has_joined() and emptied.has_joined(), 40, "the revived cluster answers")
    store_events(survivor.port, "after", range(500))
    for number in range(30):
        call_api(survivor.port, "PUT", f"/_index_template/later-{number}", {"index_patterns": [f"later-{number}"]})

    if IS_CONTROL:
        shutil.rmtree(returning.data_directory + "/raft")
    returning.start()
    wait_until(lambda: returning.has_joined() or not returning.is_running(), 30)
    time.sleep(3)
    log_message("health", send_request(survivor.port, "GET", "/_cluster/health")[1])
    log_message("controllers", send_request(survivor.port, "GET", "/_cluster/controllers")[1])
    for _ in range(6):
        wait_until(lambda: get_raft_leader(survivor.port), 15)
        leader = next((node for node in (emptied, survivor) if node.name == get_raft_leader(survivor.port)), None)
        if leader is None or not returning.has_joined():
            break
        log_message("restarting the Raft leader", leader.name)
        leader.stop()
        leader.start()
        wait_until(lambda: leader.has_joined() or not leader.is_running(), 20)
    log_message("Raft leader:", get_raft_leader(returning.port))
    is_served = wait_until(lambda: all(get_count(node.port, "after") == 500 for node in (emptied, survivor)), 25)
    states = {node.name: (node.process.poll(), count_documents(node.port, "after")[:2]) for node in nodes}
    return not is_served, f"events acknowledged after the revival, (exit status, (HTTP status, count of 500)): {states}"


run_case(run_steps)
