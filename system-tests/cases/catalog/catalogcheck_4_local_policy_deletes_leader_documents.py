"""The short policy of an unfollowed copy deletes the former leader's documents after the merge.

Promise: No promotion, mirroring or merge shortens the life of data unless a user asked for that for this data.
Steps: `orders` has the policy `long` (365 d). East unfollows it and gives its copy `short`. Home writes. East is promoted, and home returns.
Expected: home's documents stay. Actual: `short` deletes them in both regions.
--control leaves the policy of east's copy unchanged.
"""
import time

from _unfollowed import IS_CONTROL, list_kept_markers, merge_home, promote_east, put_documents, put_policy, wait_for_count

from common import call_api, wait_until
from faults import run_fault_scenario

SHORT_SECONDS = 30


def check_policy(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    put_policy(home, "short", f"{SHORT_SECONDS}s")
    put_policy(home, "long", "365d")
    call_api(home, "PUT", "/orders", {"settings": {"index.lifecycle.name": "long"}})
    expiry = time.monotonic() + SHORT_SECONDS
    put_documents(home, "orders", range(5), "home")
    wait_for_count(east, "orders", 5)
    call_api(east, "POST", "/orders/_ccr/unfollow")
    if not IS_CONTROL:
        call_api(east, "PUT", "/orders/_settings", {"index.lifecycle.name": "short"})
    expected = put_documents(home, "orders", range(10, 15), "home")
    promote_east(cluster)
    if time.monotonic() > expiry:
        raise RuntimeError("east's copy expired before the promotion")
    merge_home(cluster)
    wait_until(lambda: not expected <= list_kept_markers(east, "orders"), max(0, expiry - time.monotonic()) + 10)
    lost = expected - list_kept_markers(east, "orders")
    return bool(lost), f"{len(lost)} of home's 5 documents with a 365 d retention are deleted"


run_fault_scenario(check_policy, 2, 1)
