#!/usr/bin/env python3
"""Promise: a 201 means that the write is on a majority of its shard's copies, and it survives a failover of the primary.

Steps: write through each node of the leader, and unfollow the index on the follower. Pause the node of its primary there, and
write a new document through each other node, so that those requests are retried on the next primary.
Expected: each document that gets 201 is stored.
Actual: the retries are taken for requests of the leader's nodes, get those requests' results, and store nothing.
--control pauses no node.
"""
import concurrent.futures

from _store_proxy import IS_CONTROL, find_primary, wait_for_green

from common import call_api, count_documents, log_message, send_request, wait_until
from faults import list_node_names, run_fault_scenario

WRITES_PER_NODE = 10


def run_steps(cluster):
    ports = {name: cluster.get_port(name) for name in list_node_names(cluster, "east")}
    port = ports["east-0"]
    for name in list_node_names(cluster):
        for serial in range(WRITES_PER_NODE):
            call_api(cluster.get_port(name), "PUT", f"/orders/_doc/old-{name}-{serial}", {"serial": serial})
    wait_until(lambda: count_documents(port, "orders")[1] == WRITES_PER_NODE * len(ports), 30, "east has every write")
    call_api(port, "POST", "/orders/_ccr/pause_follow")
    call_api(port, "POST", "/orders/_ccr/unfollow")
    wait_for_green(port)

    primary = find_primary(port, "orders")
    writers = [name for name in ports if name != primary]
    if not IS_CONTROL:
        cluster.run_command("pause", primary)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        responses = list(executor.map(
            lambda name: send_request(ports[name], "PUT", f"/orders/_doc/new-{name}", {"serial": -1}, timeout=70), writers))
    cluster.run_command("resume", primary)
    log_message(*responses)
    wait_for_green(port)
    acknowledged_ids = [f"new-{name}" for name, (status, _) in zip(writers, responses) if status in (200, 201)]
    if not acknowledged_ids:
        raise RuntimeError("no new document was acknowledged")
    lost_ids = [name for name in acknowledged_ids if send_request(port, "GET", f"/orders/_doc/{name}")[0] == 404]
    return bool(lost_ids), f"{len(lost_ids)} of {len(acknowledged_ids)} documents that were acknowledged after unfollow get 404"


run_fault_scenario(run_steps, 2, 3)
