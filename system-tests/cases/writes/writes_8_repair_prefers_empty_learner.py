"""Promise: accept_data_loss starts a shard with the operations before the first lost one.

Steps: a shard has one voter and a search replica, both with 200 documents. The voter's node is drained and dies before
the learner has copied anything. Remove the node, and call _repair?accept_data_loss=true.
Expected: 200 documents, since the search replica holds every operation.
Actual: the empty learner becomes the only voter, and the search replica is reset to its empty log.
--control leaves out the drain, so the shard has no learner.
"""
import os
import signal
import time

from _writes import IS_CONTROL, create_index_on_node, list_copies

from common import call_api, count_documents, log_message, send_request, wait_until, write_events
from faults import get_health, run_fault_scenario


def run_case(cluster):
    port = cluster.get_port("home-0")
    index = create_index_on_node(port, "home-3", "parcels")
    call_api(port, "PUT", f"/{index}/_settings", {"index.number_of_search_replicas": 1})
    wait_until(lambda: len(list_copies(port, index)) == 2 and get_health(port) == "green", 30, "the search replica has started")
    if len(write_events(port, index, range(200))) != 200:
        raise RuntimeError("a write was not acknowledged")
    call_api(port, "POST", f"/{index}/_refresh")
    log_message(list_copies(port, index))
    os.kill(cluster.list_nodes("home-3")[0]["pid"], signal.SIGSTOP)
    if not IS_CONTROL:
        call_api(port, "POST", "/_nodes/home-3/_drain")
    time.sleep(1)
    cluster.run_command("kill", "home-3")
    wait_until(lambda: send_request(port, "POST", "/_nodes/home-3/_remove")[0] == 200, 30, "home-3 is removed")
    count_before = count_documents(port, index)[1]
    log_message(send_request(port, "GET", f"/_cat/shards/{index}?format=json"))
    if count_before != 200:
        raise RuntimeError(f"the search replica holds {count_before} documents")
    call_api(port, "POST", f"/{index}/_repair?shard=0&accept_data_loss=true")
    wait_until(lambda: send_request(port, "PUT", f"/{index}/_doc/later?timeout=5s", {"serial": -1})[0] in (200, 201), 60, "the shard takes writes")
    wait_until(lambda: count_documents(port, index, "preference=_primary")[1] == 201, 10)
    time.sleep(2)
    counts = [count_documents(cluster.get_port(f"home-{number}"), index, "preference=_local")[1] for number in range(3)]
    log_message(send_request(port, "GET", f"/_cat/shards/{index}?format=json"))
    return counts != [201] * 3, f"{count_before} documents before the repair; after it and one more write, the nodes count {counts}"


run_fault_scenario(run_case, 1, 4)
