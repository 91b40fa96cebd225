#!/usr/bin/env python3
"""Promise: after `accept_data_loss`, a shard without a voter restarts from the stored commit, and loses only later operations.

Steps: write 500 events to an index without replicas, and flush. Kill the node of its only copy, and follow the runbook: `_remove`,
then `_repair?accept_data_loss=true`. For the first 8 s, the store answers reads with 403 `AccessDenied`.
Expected: the shard waits for the store, and starts with the 500 events of the intact commit.
Actual: the commit is discarded. The shard starts empty, and its next upload deletes the objects.
--control answers 503 `SlowDown` instead.
"""
import time

from _store_proxy import IS_CONTROL, create_error, find_primary, start_proxy

from common import call_api, count_documents, log_message, send_request, wait_until, write_events
from faults import run_fault_scenario

OUTAGE_SECONDS = 8


def run_steps(cluster):
    proxy = start_proxy(cluster)
    call_api(cluster.get_port("home"), "PUT", "/orders", {"settings": {"number_of_replicas": 0}})
    if len(write_events(cluster.get_port("home"), "orders", range(500), timeout=40)) != 500:
        raise RuntimeError("not every event was acknowledged")
    call_api(cluster.get_port("home"), "POST", "/orders/_flush")
    stored_keys = set(proxy.list_keys())
    lost_node = find_primary(cluster.get_port("home"), "orders")
    port = cluster.get_port(next(node["name"] for node in cluster.list_nodes() if node["name"] != lost_node))
    read_times = []

    def fail_reads(request):
        if request.operation == "GET" and "/boot-" not in request.key:
            read_times.append(time.monotonic())
            if read_times[-1] - read_times[0] < OUTAGE_SECONDS:
                return create_error(503, "SlowDown") if IS_CONTROL else create_error(403, "AccessDenied")
        return proxy.forward_request(request)

    proxy.handler = fail_reads
    cluster.run_command("kill", lost_node)
    wait_until(lambda: send_request(port, "POST", f"/_nodes/{lost_node}/_remove")[0] == 200, 40, "the lost node is removed")
    call_api(port, "POST", "/orders/_repair?shard=0&accept_data_loss=true")
    wait_until(lambda: count_documents(port, "orders")[0] == 200, 60, "the shard starts")
    count = count_documents(port, "orders")[1]
    call_api(port, "PUT", "/orders/_doc/later", {"serial": 500})
    call_api(port, "POST", "/orders/_flush")
    log_message(f"{len(stored_keys & set(proxy.list_keys()))} of {len(stored_keys)} objects remain; {len(read_times)} reads")
    return count != 500, f"the shard restarted with {count} of the 500 events in its intact stored commit"


run_fault_scenario(run_steps, 1, 3)
