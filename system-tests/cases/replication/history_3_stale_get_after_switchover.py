"""history-3: after a switchover, a node of the new leader still reads as a follower, and returns an overwritten version.

One node of east has a slow link to east's Raft leader. A document is updated as soon as east takes writes, and then
read through that node. As in an automatic failover, no client waits for the response of promote. --control waits until
the node knows of the promotion.

This case depends on timing.
"""
import sys
import threading
import time

from common import call_api, is_writable, log_message, send_request, wait_until
from faults import get_health, get_raft_leader, list_node_names, run_fault_scenario

IS_CONTROL = "--control" in sys.argv


def switch_over(cluster):
    home_port = cluster.get_port("home")
    wait_until(lambda: is_writable(home_port), 60, "home is writable")
    indices = [f"orders-{number}" for number in range(6)]
    for index in indices:
        call_api(home_port, "PUT", f"/{index}/_doc/1", {"status": "created"})
    raft_leader = get_raft_leader(cluster, "east")
    slow_node, other_node = [name for name in list_node_names(cluster, "east") if name != raft_leader]
    leader_port, slow_port = cluster.get_port(raft_leader), cluster.get_port(slow_node)
    wait_until(lambda: send_request(slow_port, "GET", "/orders-*/_count")[1].get("count") == len(indices)
               and get_health(leader_port) == "green", 30, "east has every document")
    copies = call_api(leader_port, "GET", "/orders-*/_checkpoints")["copies"]
    index = next(copy["index"] for copy in copies if copy["role"] == "primary" and copy["node"] in (raft_leader, other_node))
    cluster.run_command("link", raft_leader, slow_node, "--round-trip", "1200ms")
    time.sleep(2)
    threading.Thread(target=send_request, args=(leader_port, "POST", "/_failover/promote"), daemon=True).start()
    deadline = time.monotonic() + 40
    while not is_writable(leader_port):
        if time.monotonic() > deadline:
            raise RuntimeError("east did not become writable within 40 s")
        time.sleep(0.01)
    if IS_CONTROL:
        wait_until(lambda: call_api(slow_port, "GET", "/_failover")["leader"] == "east", 30, "the node knows the new leader")
    call_api(leader_port, "PUT", f"/{index}/_doc/1", {"status": "delivered"})
    status, response = send_request(slow_port, "GET", f"/{index}/_doc/1")
    log_message("get", status, response)
    is_violated = status == 200 and response["_source"]["status"] != "delivered"
    return is_violated, f"a default get on the leader's node {slow_node} got {status} with {response.get('_source')}"


run_fault_scenario(switch_over, 2, 3)
