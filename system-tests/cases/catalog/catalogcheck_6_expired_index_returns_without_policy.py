"""A promoted follower that had skipped an index adopts again what its own retention has deleted, and keeps it for good.

Promise: Each index is deleted by its policy, and a deleted index does not return unless a later leader wrote in it.
Steps: east follows `orders` and skips `scratch`. East is promoted, gives `orders` a policy of 1 s, and deletes it by that. Home returns.
Expected: `orders` stays deleted. Actual: it returns without a policy.
--control omits `scratch`.
"""
from _unfollowed import IS_CONTROL, merge_home, promote_east, put_documents, put_policy, wait_for_count

from common import call_api, count_documents, send_request, wait_until
from faults import run_fault_scenario


def check_deletion(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    put_documents(home, "orders", range(5), "home")
    wait_for_count(east, "orders", 5)
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["ev-*"]})
    if not IS_CONTROL:
        put_documents(home, "scratch", [0], "home")
    put_documents(home, "ev-sync", [0], "home")
    wait_for_count(east, "ev-sync", 1)
    promote_east(cluster)
    put_policy(east, "short", "1s")
    call_api(east, "PUT", "/orders/_settings", {"index.lifecycle.name": "short"})
    wait_until(lambda: send_request(east, "GET", "/orders")[0] == 404, 20, "retention deletes orders")
    merge_home(cluster)
    is_deleted = wait_until(lambda: send_request(east, "GET", "/orders")[0] == 404, 15) is not None
    return not is_deleted, f"status and count of orders after the merge: {count_documents(east, 'orders')[:2]}"


run_fault_scenario(check_deletion, 2, 1)
