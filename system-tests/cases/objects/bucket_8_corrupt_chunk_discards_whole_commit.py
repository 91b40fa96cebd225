#!/usr/bin/env python3
"""Promise: after `accept_data_loss`, a shard keeps the operations before the first lost one, also if no voter is left.

Steps: write 500 events to an index without replicas and flush, then one more document and flush again. Flip a bit in the chunk
that holds only the last document. Kill the node of the only copy, and follow the runbook: `_remove`, then
`_repair?accept_data_loss=true`.
Expected: the shard starts with the 500 events of the intact first file.
Actual: the whole commit is discarded, and the shard starts empty.
--control flips no bit.
"""
from _store_proxy import IS_CONTROL, find_primary, start_proxy

from common import call_api, count_documents, log_message, send_request, wait_until, write_events
from faults import list_node_names, run_fault_scenario

MARKER = "ZqKxVwJmRyTnPuLs"


def run_steps(cluster):
    proxy = start_proxy(cluster)
    port = cluster.get_port("home")
    call_api(port, "PUT", "/orders", {"settings": {"number_of_replicas": 0}, "mappings": {"properties": {"note": {"type": "keyword"}}}})
    if len(write_events(port, "orders", range(500), timeout=40)) != 500:
        raise RuntimeError("not every event was acknowledged")
    call_api(port, "POST", "/orders/_flush")
    first_keys = set(proxy.list_keys())
    call_api(port, "PUT", "/orders/_doc/last", {"note": MARKER})
    call_api(port, "POST", "/orders/_flush")
    lost_node = find_primary(port, "orders")
    cluster.run_command("kill", lost_node)
    last_keys = proxy.list_keys(MARKER.encode())
    if len(last_keys) != 1 or not first_keys & set(proxy.list_keys()):
        raise RuntimeError("the stored commit does not consist of the two flushed files")
    if not IS_CONTROL:
        with open(f"{proxy.bucket_directory}/{last_keys[0]}", "r+b") as file:
            first_byte = file.read(1)[0]
            file.seek(0)
            file.write(bytes([first_byte ^ 1]))
    port = cluster.get_port(next(name for name in list_node_names(cluster) if name != lost_node))
    wait_until(lambda: send_request(port, "POST", f"/_nodes/{lost_node}/_remove")[0] == 200, 40, "the lost node is removed")
    call_api(port, "POST", "/orders/_repair?shard=0&accept_data_loss=true")
    wait_until(lambda: count_documents(port, "orders")[0] == 200, 60, "the shard starts")
    count = count_documents(port, "orders")[1]
    log_message(call_api(port, "GET", "/orders/_checkpoints"))
    return count < 500, f"the shard restarted with {count} documents, and its stored commit had 500 before the damage"


run_fault_scenario(run_steps, 1, 3)
