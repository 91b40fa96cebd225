"""leasecheck-1: a copy that has moved away still answers reads on its old node, without a write that was refreshed.

One node has a slow link to the Raft leader and is drained. As soon as one of its copies has moved, a client writes to
that index with refresh=true, and then counts through the drained node. --control leaves the slow link out.
"""
import sys
import threading
import time

from common import call_api, count_documents, log_message, send_request, wait_until
from faults import get_health, get_raft_leader, run_fault_scenario

IS_CONTROL = "--control" in sys.argv
SLOW_NODE = "home-4"


def list_hosted_indices(port):
    return {copy["index"] for copy in call_api(port, "GET", "/_cat/shards?format=json") if copy["node"] == SLOW_NODE}


def drain_lagging_node(cluster):
    raft_leader = get_raft_leader(cluster)
    write_port, slow_port = cluster.get_port("home-3"), cluster.get_port(SLOW_NODE)
    for number in range(6):
        call_api(write_port, "PUT", f"/orders-{number}/_doc/1?refresh=true", {"serial": 1})
    wait_until(lambda: get_health(write_port) == "green", 30, "health is green")
    hosted_indices = list_hosted_indices(write_port)
    if not IS_CONTROL:
        cluster.run_command("link", raft_leader, SLOW_NODE, "--round-trip", "1500ms")
    threading.Thread(target=send_request, args=(write_port, "POST", f"/_nodes/{SLOW_NODE}/_drain"), daemon=True).start()
    deadline = time.monotonic() + 30
    while not (moved_indices := hosted_indices - list_hosted_indices(write_port)):
        if time.monotonic() > deadline:
            raise RuntimeError(f"no copy of {hosted_indices} moved within 30 s")
    index = min(moved_indices)
    response = call_api(write_port, "PUT", f"/{index}/_doc/2?refresh=true", {"serial": 2})
    status, count, freshness = count_documents(slow_port, index)
    log_message("write", response, "count", status, count, freshness)
    is_refreshed = response.get("forced_refresh", False)
    return is_refreshed and status == 200 and count != 2, f"forced_refresh {is_refreshed}, then status {status} and count {count}, expected 2"


run_fault_scenario(drain_lagging_node, 1, 5)
