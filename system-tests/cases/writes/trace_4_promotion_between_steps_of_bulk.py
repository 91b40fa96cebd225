"""A follower that is promoted between two steps of a bulk answers an item with 503, and stores a later item of its id.

Promise: Items with the same id run in request order: if one gets 503, the later ones get 503 too.
Steps: east follows `orders` and has the local index `local`. A bulk to east deletes an order, writes 10,001 local documents, and indexes the
order again. East is promoted while the first step waits for the paused node of `local`.
Expected: both items succeed, or both get 503. Actual: 503 and 201, so that a retry of the failed item deletes the acknowledged order.
--control does not promote east.
"""
import concurrent.futures
import time

from _writes import IS_CONTROL, create_index_on_node, split_by_raft_role, wait_for_green
from common import call_api, run_scenario, send_request, wait_until


def check_item_order(cluster):
    raft_leader, (holder, _) = split_by_raft_role(cluster, "east")
    east = cluster.get_port(raft_leader)
    pattern = call_api(east, "GET", "/_ccr/auto_follow")["patterns"][0]["name"]
    call_api(east, "PUT", f"/_ccr/auto_follow/{pattern}", {"remote_cluster": "home", "leader_index_patterns": ["orders"]})
    call_api(cluster.get_port("home"), "PUT", "/orders/_doc/1", {"version": 1})
    wait_until(lambda: send_request(east, "GET", "/orders/_doc/1")[0] == 200, 30, "east has the order")
    local_index = create_index_on_node(east, holder, "local")
    wait_for_green(east)
    cluster.run_command("pause", holder)
    body = ('{"delete":{"_index":"orders","_id":"1"}}\n' + '{"index":{}}\n{}\n' * 10_001
            + '{"index":{"_index":"orders","_id":"1"}}\n{"version":2}\n')
    with concurrent.futures.ThreadPoolExecutor(2) as executor:
        bulk = executor.submit(send_request, east, "POST", f"/{local_index}/_bulk?timeout=90s", body, 120)
        # Lets east plan the first step.
        time.sleep(4)
        if not IS_CONTROL:
            executor.submit(send_request, east, "POST", "/_failover/promote", None, 60)
            wait_until(lambda: send_request(east, "GET", "/_failover")[1].get("leader") == "east", 50, "east leads")
        cluster.run_command("resume", holder)
    items = bulk.result()[1].get("items")
    if not items:
        raise RuntimeError(f"the bulk got {bulk.result()}")
    first, last = items[0]["delete"], items[-1]["index"]
    return first["status"] >= 400 > last["status"], f"the delete got {first['status']} {first.get('error')}, and the later index {last['status']}"


run_scenario(check_item_order, region_count=2, node_count=3)
