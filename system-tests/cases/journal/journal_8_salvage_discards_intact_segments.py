"""A repair cannot start a shard of which every operation is intact on two of three nodes.

Promise: _repair starts a shard if nothing is missing.
Steps: with the store down, write and flush three batches of 200 documents, and stop the three nodes cleanly. Flip one bit in the first
batch on home-0, in the second on home-1 and in the third on home-2. Start them, read every document on each, and send _repair.
Expected: all 600 documents. Actual: the shard stays quarantined, and accept_data_loss keeps only the longest intact prefix.
--control damages only home-0.
"""
import os
import random
import signal

from _journal import IS_CONTROL, damage_value, generate_value, index_documents

from common import call_api, log_message, send_request, wait_until
from faults import get_health, list_node_names, run_fault_scenario


def count_readable(port):
    status, response = send_request(port, "GET", "/accounts/_search?size=1000", timeout=15)
    return len(response["hits"]["hits"]) if status == 200 else None


def stop_nodes(cluster):
    nodes = cluster.list_nodes()
    for node in nodes:
        os.kill(node["pid"], signal.SIGTERM)
    wait_until(lambda: not any(os.path.exists(f"/proc/{node['pid']}/cwd") for node in nodes), 40, "the nodes stop")


def check_salvage(cluster):
    names, generator, values = list_node_names(cluster), random.Random(1), []
    ports = [cluster.get_port(name) for name in names]
    cluster.run_command("kill", "home-store")
    for batch in range(3):
        documents = {batch * 200 + item: {"note": generate_value(generator)} for item in range(200)}
        index_documents(ports[0], "accounts", documents, "refresh=true")
        call_api(ports[0], "POST", "/accounts/_flush")
        values.append(documents[batch * 200 + 100]["note"])
    stop_nodes(cluster)
    for name, value in list(zip(names, values))[:1 if IS_CONTROL else 3]:
        damage_value(cluster, name, value)
    cluster.run_command("start", "home")
    wait_until(lambda: get_health(ports[0]) == "green", 15)
    log_message("first reads", [count_readable(port) for port in ports], get_health(ports[0]))
    call_api(ports[0], "POST", "/accounts/_repair")
    if wait_until(lambda: count_readable(ports[0]) == 600, 25):
        return False, "all 600 documents are readable after _repair"
    health = call_api(ports[0], "GET", "/_cluster/health")
    log_message(health)
    call_api(ports[0], "POST", "/accounts/_repair?shard=0&accept_data_loss=true")
    wait_until(lambda: count_readable(ports[0]) is not None, 25)
    return True, f"health {health['status']} after _repair; {count_readable(ports[0])} of 600 documents after accept_data_loss"


run_fault_scenario(check_salvage, 1, 3)
