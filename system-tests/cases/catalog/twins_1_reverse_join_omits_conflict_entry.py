"""A leader that merges two indices in the opposite direction of its predecessor displaces a version without a conflict entry.

Promise: A version that is displaced unseen goes to convoy-conflicts.
Steps: as in united-1, but west stays the leader, and merges east's `orders` into the index that east had hidden.
Expected: east's version of id 7 is in convoy-conflicts. Actual: it is nowhere.
--control leaves out the delete.
"""
from _local_indices import IS_CONTROL, list_kept_markers, merge_former_leader, promote_region, put_documents
from _three_regions import erase_hidden_document, merge_without_west

from common import wait_until
from faults import run_fault_scenario


def check_conflict(cluster):
    (_, east, west), expected = merge_without_west(cluster)
    expected |= put_documents(east, "orders", [7], "east")
    if not IS_CONTROL:
        erase_hidden_document(east)
    promote_region(west)
    expected |= put_documents(west, "orders", [7], "west")
    merge_former_leader(cluster, west)
    wait_until(lambda: "east:10" in list_kept_markers(west, "orders"), 60, "west has east's writes")
    wait_until(lambda: expected <= list_kept_markers(west, "orders"), 10)
    lost = expected - list_kept_markers(west, "orders")
    return bool(lost), f"lost {sorted(lost)}"


run_fault_scenario(check_conflict, 3, 1)
