"""A delete in a follower's local index removes the later document of that id in the leader's unrelated index.

Promise: An acknowledged write that no user deleted survives a failover.
Steps: east follows only ev-*, and has a local `orders` in which it writes and deletes the ids 0 to 4. Then home creates its own
`orders` with those ids. East is promoted, and home returns.
Expected: home's documents are in `orders`, a -recovered- index or convoy-conflicts. Actual: they are kept nowhere.
--control omits east's deletes.
"""
from _unfollowed import IS_CONTROL, list_kept_markers, merge_home, promote_east, put_documents, wait_for_count

from common import call_api, wait_until
from faults import run_fault_scenario


def check_documents(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["ev-*"]})
    put_documents(home, "ev-sync", [0], "home")
    wait_for_count(east, "ev-sync", 1)
    put_documents(east, "orders", range(5), "east")
    if not IS_CONTROL:
        for document_id in range(5):
            call_api(east, "DELETE", f"/orders/_doc/{document_id}")
    expected = put_documents(home, "orders", range(5), "home")
    promote_east(cluster)
    merge_home(cluster)
    wait_until(lambda: expected <= list_kept_markers(east, "orders"), 10)
    lost = sorted(expected - list_kept_markers(east, "orders"))
    return bool(lost), f"{len(lost)} of home's 5 acknowledged documents are kept nowhere: {lost}"


run_fault_scenario(check_documents, 2, 1)
