#!/usr/bin/env python3
"""Promise: after `accept_data_loss`, a shard without a voter restarts from the stored commit, and loses only later operations.

Steps: lose the leader region for good, promote the follower and send `accept_loss`. Write 500 events to an index without replicas,
and flush. Kill the node of its only copy and the store, and follow the runbook: `_remove`, then `_repair?accept_data_loss=true`.
Start the store once the shard has started, or after 15 s.
Expected: the shard waits for the store, and starts with the 500 events of the intact commit.
Actual: the commit is discarded, and the shard starts empty.
--control leaves the store running.
"""
from _store_proxy import IS_CONTROL, find_primary

from common import call_api, count_documents, log_message, send_request, wait_until, write_events
from faults import list_node_names, run_fault_scenario

OUTAGE_SECONDS = 15


def run_steps(cluster):
    port = cluster.get_port("east")
    call_api(cluster.get_port("home"), "PUT", "/orders", {"settings": {"number_of_replicas": 0}})
    wait_until(lambda: count_documents(port, "orders", "max_staleness=1s")[1] == 0, 30, "east follows the index")
    cluster.run_command("kill", "home")
    call_api(port, "POST", "/_failover/promote")
    call_api(port, "POST", "/_failover/accept_loss")
    if len(write_events(port, "orders", range(500), timeout=40)) != 500:
        raise RuntimeError("not every event was acknowledged")
    call_api(port, "POST", "/orders/_flush")
    lost_node = find_primary(port, "orders")
    port = cluster.get_port(next(name for name in list_node_names(cluster, "east") if name != lost_node))
    cluster.run_command("kill", lost_node)
    if not IS_CONTROL:
        cluster.run_command("kill", "east-store")
    wait_until(lambda: send_request(port, "POST", f"/_nodes/{lost_node}/_remove")[0] == 200, 40, "the lost node is removed")
    call_api(port, "POST", "/orders/_repair?shard=0&accept_data_loss=true")

    def has_started():
        return count_documents(port, "orders")[0] == 200

    wait_until(has_started, OUTAGE_SECONDS)
    cluster.run_command("start", "east-store")
    wait_until(has_started, 60, "the shard starts")
    log_message(call_api(port, "GET", "/orders/_checkpoints"))
    count = count_documents(port, "orders")[1]
    return count != 500, f"the shard restarted with {count} of the 500 events in its intact stored commit"


run_fault_scenario(run_steps, 2, 3)
