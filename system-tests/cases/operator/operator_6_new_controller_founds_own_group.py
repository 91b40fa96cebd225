#!/usr/bin/env python3
"""Promise: controllers can be added.

Steps: run three nodes, of which one is the controller. Grow to three controllers, one at a time: list all three in a
node's file, restart it, and send the PUT. When the first restarts, the second is still a data node.
Expected: both join the existing Raft group, and health is green with three members.
Actual: the first takes the data node's empty answer for a first-release controller and founds a group with another UUID.
It never replicates. The names are chosen so that the data node's answer is examined first.
--control lists only the existing controllers and the node itself.
"""
import os

from _operations import IS_CONTROL, run_case, start_nodes, store_events

from common import call_api, log_message, send_request, wait_until


def run_steps(deployment):
    nodes = deployment.create_nodes(3, 1)
    existing, first, second = nodes[0], nodes[1], nodes[2]
    for node in nodes:
        node.controllers = [existing]
    start_nodes(nodes)
    store_events(existing.port, "orders", range(100))

    def list_members():
        controllers = send_request(existing.port, "GET", "/_cluster/controllers")[1].get("controllers", [])
        return [controller["name"] for controller in controllers if controller["member"] and controller["last_log_index"] > 0]

    for node in (first, second):
        node.stop()
        node.controllers = [existing, first] if IS_CONTROL and node is first else nodes
        start_nodes([node])
        call_api(existing.port, "PUT", f"/_cluster/controllers/{node.name}")
        wait_until(lambda: node.name in list_members(), 20)
    groups = {node.name: [name[:8] for name in os.listdir(node.data_directory + "/raft") if len(name) == 36] for node in nodes}
    log_message(send_request(existing.port, "GET", "/_cluster/health")[1].get("problems"))
    members = list_members()
    return len(members) != 3, f"replicating members: {members}; Raft group by node: {groups}"


run_case(run_steps)
