"""The join of a hidden index displaces a version without a conflict entry, if one leader has logged in both indices.

Promise: A version that is displaced unseen goes to convoy-conflicts.
Steps: east is promoted without home's `orders`, creates its own, and merges home's into it. It writes id 7 and deletes home's document,
which it also erases from the hidden index. West has not mirrored the merge. It is promoted and writes id 7. Then east leads again.
Expected: east's version is in convoy-conflicts. Actual: it is nowhere.
--control leaves out the delete.
"""
from _local_indices import IS_CONTROL, list_kept_markers, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import erase_hidden_document, merge_without_west

from common import wait_until
from faults import run_fault_scenario


def check_conflict(cluster):
    (home, east, west), expected = merge_without_west(cluster)
    expected |= put_documents(east, "orders", [7], "east")
    if not IS_CONTROL:
        erase_hidden_document(east)
    promote_region(west)
    expected |= put_documents(west, "orders", [7], "west")
    promote_region(home)
    put_documents(home, "sync", [1], "home")
    wait_for_count(east, "sync", 2)
    promote_region(east)
    merge_former_leader(cluster, east)
    wait_until(lambda: "west:7" in list_kept_markers(east, "orders"), 60, "east has west's write")
    wait_until(lambda: expected <= list_kept_markers(east, "orders"), 10)
    lost = expected - list_kept_markers(east, "orders")
    return bool(lost), f"lost {sorted(lost)}"


run_fault_scenario(check_conflict, 3, 1)
