"""The expiry of an unfollowed copy on a promoted follower deletes the former leader's copy.

Promise: No promotion, mirroring or merge shortens the life of data unless a user asked for that for this data.
Steps: `orders` has a policy of 365 d. East unfollows it and gives its copy a local policy of 20 s, and home keeps writing. East is
promoted during a partition. A user puts the local policy again, which resumes it, and east's copy expires. Home returns.
Expected: home's 10 documents from after the unfollow. Actual: none, in either region.
--control lets east's copy expire before the promotion.
"""
from _local_indices import (
    IS_CONTROL,
    list_kept_markers,
    merge_former_leader,
    promote_during_partition,
    put_documents,
    put_policy,
    wait_for_count,
)

from common import call_api, count_documents, wait_until
from faults import run_fault_scenario


def check_expiry(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    put_policy(home, "year", "365d")
    call_api(home, "PUT", "/orders", {"settings": {"index.lifecycle.name": "year"}})
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["orders"]})
    put_documents(home, "orders", range(3), "home")
    wait_for_count(east, "orders", 3)
    call_api(east, "POST", "/orders/_ccr/unfollow")
    expected = put_documents(home, "orders", range(10, 15), "home")
    put_policy(east, "scratch", "20s")
    call_api(east, "PUT", "/orders/_settings", {"index.lifecycle.name": "scratch"})
    if IS_CONTROL:
        wait_until(lambda: "scratch" not in str(call_api(east, "GET", "/orders*/_settings")), 40, "east's copy expires")
    promote_during_partition(cluster, "east", unfollowed_index=None if IS_CONTROL else "orders")
    if not IS_CONTROL:
        put_policy(east, "scratch", "20s")
        wait_until(lambda: count_documents(east, "orders")[0] == 404, 40, "east's copy expires")
    expected |= put_documents(home, "orders", range(15, 20), "home")
    merge_former_leader(cluster, east)
    call_api(east, "POST", "/_refresh")
    lost = expected - list_kept_markers(east, "orders")
    return bool(lost), f"lost {len(lost)} of home's {len(expected)} documents from after the unfollow"


run_fault_scenario(check_expiry, 2, 1)
