"""When a group forms, the deletes in an unfollowed copy remove the leader's later documents.

Promise: The documents that a cluster took before it joined a group are stored as new writes, and its deletes have no effect.
Steps: without a group, east unfollows `orders` and deletes the ids 0 to 4. Home then writes those ids. The three regions form a group.
Expected: home's documents are in `orders` or convoy-conflicts. Actual: they are kept nowhere.
--control omits east's deletes.
"""
from _unfollowed import IS_CONTROL, list_kept_markers, put_documents, wait_for_count

from common import call_api, is_reconciled, wait_until
from faults import run_fault_scenario

REGIONS = ["home", "east", "west"]


def check_documents(cluster):
    home, east, west = (cluster.get_port(region) for region in REGIONS)
    for port in (home, east, west):
        call_api(port, "DELETE", "/_failover/group")
    put_documents(home, "orders", range(5), "old")
    wait_for_count(east, "orders", 5)
    call_api(east, "POST", "/orders/_ccr/unfollow")
    if not IS_CONTROL:
        for document_id in range(5):
            call_api(east, "DELETE", f"/orders/_doc/{document_id}")
    offered = put_documents(east, "orders", [9], "east")
    expected = put_documents(home, "orders", range(5), "home")
    for port in (home, east, west):
        call_api(port, "PUT", "/_failover/group", {"clusters": REGIONS})
    wait_until(lambda: is_reconciled(home) and offered <= list_kept_markers(home, "orders"), 60, "home has east's document")
    wait_until(lambda: expected <= list_kept_markers(home, "orders"), 5)
    lost = sorted(expected - list_kept_markers(home, "orders"))
    return bool(lost), f"{len(lost)} of home's 5 acknowledged documents are kept nowhere: {lost}"


run_fault_scenario(check_documents, 3, 1)
