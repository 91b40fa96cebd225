"""A merge gives an unfollowed index the former leader's shorter policy, which deletes the follower's own documents.

Promise: No promotion, mirroring or merge shortens the life of data unless a user asked for that for this data.
Steps: home sets the policy `short` on `orders`. East unfollows it, sets `long` (365 d) and writes. East is promoted, and home returns.
Expected: `orders` keeps `long`. Actual: it has `short`, and is deleted with east's documents.
--control names `short` when the index is created, which leaves no record of a change.
"""
import time

from _unfollowed import IS_CONTROL, list_kept_markers, merge_home, promote_east, put_documents, put_policy, wait_for_count

from common import call_api, wait_until
from faults import run_fault_scenario

SHORT_SECONDS = 40


def check_policy(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    put_policy(home, "short", f"{SHORT_SECONDS}s")
    put_policy(home, "long", "365d")
    call_api(home, "PUT", "/orders", {"settings": {"index.lifecycle.name": "short"} if IS_CONTROL else {}})
    expiry = time.monotonic() + SHORT_SECONDS
    if not IS_CONTROL:
        call_api(home, "PUT", "/orders/_settings", {"index.lifecycle.name": "short"})
    put_documents(home, "orders", range(5), "home")
    wait_for_count(east, "orders", 5)
    call_api(east, "POST", "/orders/_ccr/unfollow")
    call_api(east, "PUT", "/orders/_settings", {"index.lifecycle.name": "long"})
    expected = put_documents(east, "orders", range(10, 15), "east")
    # A new pattern makes east fetch a catalog snapshot, as any interruption of following can.
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["ev-*"]})
    put_documents(home, "ev-sync", [0], "home")
    wait_for_count(east, "ev-sync", 1)
    promote_east(cluster)
    merge_home(cluster)
    if time.monotonic() > expiry:
        raise RuntimeError("home's copy expired before the merge")
    policy = call_api(east, "GET", "/orders/_ilm/explain")["indices"]["orders"].get("policy")
    wait_until(lambda: not expected <= list_kept_markers(east, "orders"), expiry + 10 - time.monotonic())
    lost = expected - list_kept_markers(east, "orders")
    return bool(lost), f"orders has the policy {policy} after the merge; {len(lost)} of east's 5 documents with a 365 d retention are deleted"


run_fault_scenario(check_policy, 2, 1)
