"""An unfollowed copy of a deleted index overrides the documents of its successor, and no conflict is recorded.

Promise: A version that a merge displaces unseen goes to convoy-conflicts.
Steps: east unfollows `orders`. Home deletes `orders`, and creates it again with the same ids. East is promoted, and home returns.
Expected: each new version is in `orders`, a -recovered- index or convoy-conflicts. Actual: half of them are kept nowhere.
--control omits the unfollow.
"""
from _unfollowed import IS_CONTROL, list_kept_markers, merge_home, promote_east, put_documents, wait_for_count

from common import call_api, wait_until
from faults import run_fault_scenario


def check_successor(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    put_documents(home, "orders", range(10), "old")
    wait_for_count(east, "orders", 10)
    if not IS_CONTROL:
        call_api(east, "POST", "/orders/_ccr/unfollow")
    call_api(home, "DELETE", "/orders")
    expected = put_documents(home, "orders", reversed(range(10)), "new")
    promote_east(cluster)
    merge_home(cluster)
    wait_until(lambda: expected <= list_kept_markers(east, "orders"), 10)
    lost = sorted(expected - list_kept_markers(east, "orders"))
    return bool(lost), f"{len(lost)} of 10 acknowledged versions are kept nowhere: {lost}"


run_fault_scenario(check_successor, 2, 1)
