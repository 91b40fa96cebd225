#!/usr/bin/env python3
"""A member that skips an index counts towards the majority that lets the leader drop the index's retained copies.

Promise: the leader keeps the copies of a deleted index until its possible successors know of the deletion (catalog.md).
Steps: east follows only `ev-*` and lacks the group, which home and west have. Cut west off. Home acknowledges a document of `orders`, and gets
its deletion, which no majority confirms. Kill home, promote west with force, and write to `orders` there. Home returns.
Expected: the deletion stands, or the index stays with all its documents.
--control cuts east off too.
"""
from scenarios import IS_CONTROL, REGIONS, read_sources, run_case, wait_for_leader, wait_for_merge

from common import Cluster, call_api, count_documents, is_writable, log_message, send_request, wait_until

GROUP = {"clusters": list(REGIONS)}


def check_retained_copies(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    for port in (home, east, west):
        call_api(port, "DELETE", "/_failover/group")
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["ev-*"]})
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 1})
    for port in (home, west):
        call_api(port, "PUT", "/_failover/group", GROUP)
    wait_until(lambda: count_documents(west, "orders", "allow_incomplete=true")[1] == 1, 60, "west serves orders")
    wait_until(lambda: is_writable(home) and call_api(west, "GET", "/_failover")["automatic_failover"], 60, "home leads the group")
    cluster.add_partition("home", "west")
    if IS_CONTROL:
        cluster.add_partition("home", "east")
    call_api(home, "PUT", "/orders/_doc/tail", {"n": 2})
    status = send_request(home, "DELETE", "/orders", timeout=40)[0]
    log_message("deletion", status, "read", count_documents(home, "orders", "allow_incomplete=true"), send_request(home, "GET", "/_erasure"))
    cluster.run_command("kill", "home")
    call_api(west, "POST", "/_failover/promote?force=true")
    leader = wait_for_leader(west)
    wait_until(lambda: send_request(leader, "PUT", "/orders/_doc/later", {"n": 3})[0] in (200, 201), 60, "the next leader takes a write")
    cluster.run_command("heal")
    cluster.run_command("start", "home")
    wait_for_merge(leader)
    ids = sorted(read_sources(leader, "orders"))
    return ids not in (["later"], ["later", "shared", "tail"]), f"the deletion got {status}; complete reads of orders have {ids}"


run_case(check_retained_copies)
