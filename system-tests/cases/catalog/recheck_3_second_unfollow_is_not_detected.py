"""The short policy of an unfollowed copy deletes the former leader's documents if the index was once local.

Promise: An unfollowed index gets the longer of the two policies in a merge.
Steps: east creates the local index `orders` and is promoted, so home follows it. East gives it a policy of 365 d. Home unfollows it and
gives its copy a policy of 30 s, and east keeps writing. Home is promoted during a partition, and east returns.
Expected: east's documents stay. Actual: the short policy deletes them in both regions.
--control creates `orders` after east's promotion.
"""
import time

from _local_indices import (
    IS_CONTROL,
    list_kept_markers,
    merge_former_leader,
    promote_during_partition,
    put_documents,
    put_policy,
    wait_for_count,
)

from common import call_api, count_documents, send_request, wait_until
from faults import run_fault_scenario

SHORT_AGE_SECONDS = 30


def check_policy(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["sync"]})
    put_documents(home, "sync", [0], "home")
    wait_for_count(east, "sync", 1)
    if not IS_CONTROL:
        put_documents(east, "orders", range(3), "east")
    promote_during_partition(cluster, "east")
    merge_former_leader(cluster, east)
    put_policy(east, "year", "365d")
    put_policy(east, "scratch", f"{SHORT_AGE_SECONDS}s")
    put_documents(east, "orders", range(3), "east")
    expiry_time = time.monotonic() + SHORT_AGE_SECONDS
    call_api(east, "PUT", "/orders/_settings", {"index.lifecycle.name": "year"})
    wait_until(lambda: "year" in str(send_request(home, "GET", "/orders/_settings")[1]), 30, "home mirrors the setting")
    wait_for_count(home, "orders", 3)
    call_api(home, "POST", "/orders/_ccr/unfollow")
    call_api(home, "PUT", "/orders/_settings", {"index.lifecycle.name": "scratch"})
    expected = put_documents(east, "orders", range(10, 15), "east")
    promote_during_partition(cluster, "home", unfollowed_index="orders")
    merge_former_leader(cluster, home)
    wait_until(lambda: count_documents(home, "orders")[0] == 404, max(0, expiry_time - time.monotonic()) + 10)
    lost = expected - list_kept_markers(home, "orders")
    return bool(lost), f"lost {len(lost)} of east's {len(expected)} documents from after the unfollow"


run_fault_scenario(check_policy, 2, 1)
