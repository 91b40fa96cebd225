#!/usr/bin/env python3
"""_refresh reports no failure although a search replica still lacks an acknowledged write.

Promise: a refresh without failed shards makes earlier writes visible on every serving copy (api.md).
Steps: an index has one voter and one search replica behind a slow link. A bulk is acknowledged. The primary is paused until it counts as down.
_refresh is sent to a node with a round trip of 3 s to the search replica, and the primary resumes. Then count on the search replica.
Expected: every document, or `failed` above 0.
--control does not pause the primary.
"""
import concurrent.futures
import random
import signal
import time

from scenarios import IS_CONTROL, require_condition, run_case, wait_for_green

from common import Cluster, call_api, count_documents, log_message, send_request
from faults import get_raft_leader

DOCUMENT_COUNT = 300


def check_refresh(cluster: Cluster, home: int) -> tuple[bool, str]:
    raft_leader = get_raft_leader(cluster)
    for number in range(20):
        call_api(home, "PUT", "/orders", {"settings": {"number_of_replicas": 0, "number_of_search_replicas": 1}, "mappings": {"dynamic": False}})
        wait_for_green(home)
        primary, replica = (copy["node"] for copy in call_api(home, "GET", "/orders/_checkpoints")["copies"])
        if raft_leader not in (primary, replica):
            break
        call_api(home, "DELETE", "/orders?purge=true")
        call_api(home, "PUT", f"/padding-{number}", {"settings": {"number_of_replicas": 0}})
    call_api(home, "PUT", "/orders/_doc/first?refresh=true", {"n": 1})
    third = next(node["name"] for node in reversed(cluster.list_nodes()) if node["name"] not in (primary, replica, raft_leader))
    call_api(cluster.get_port(third), "POST", "/orders/_refresh")
    cluster.run_command("link", third, replica, "--round-trip", "3000ms")
    cluster.run_command("link", primary, replica, "--bandwidth", "1mbit")
    for _ in range(DOCUMENT_COUNT // 10):
        response = call_api(cluster.get_port(primary), "POST", "/orders/_bulk",
                            "".join('{"create":{}}\n{"note":"%s"}\n' % random.randbytes(15000).hex() for _ in range(10)))
        require_condition(not response["errors"], "the bulk is acknowledged")
    if not IS_CONTROL:
        cluster.signal_members(primary, signal.SIGSTOP)
        time.sleep(4)
    with concurrent.futures.ThreadPoolExecutor() as executor:
        refresh = executor.submit(send_request, cluster.get_port(third), "POST", "/orders/_refresh", None, 120)
        time.sleep(0.2)
        cluster.signal_members(primary, signal.SIGCONT)
        status, response = refresh.result()
    answer = count_documents(cluster.get_port(replica), "orders", "preference=_local")
    log_message(status, response, answer, call_api(cluster.get_port(third), "GET", "/orders/_checkpoints"))
    is_success = status == 200 and response["_shards"]["failed"] == 0
    return (is_success and answer[0] == 200 and answer[1] != DOCUMENT_COUNT + 1,
            f"_refresh got {status} {response.get('_shards')}; the search replica then counted {answer[1]} of {DOCUMENT_COUNT + 1} documents")


run_case(check_refresh, region_count=1, node_count=5)
