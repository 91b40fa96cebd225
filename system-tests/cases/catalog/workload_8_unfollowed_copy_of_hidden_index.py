"""Deletes in an unfollowed copy remove documents of the index into which the leader has since merged the shared copy.

Promise: A delete from before the promotion removes only versions that its copy had seen.
Steps: west unfollows home's `orders`. East is promoted without that index, creates its own, and merges home's into it.
West deletes east's ids, which its copy lacks. West is promoted during a partition, then home and east are, and west returns.
Expected: east's documents stay. Actual: they are in no index and no conflict entry.
--control leaves out the deletes.
"""
from _local_indices import IS_CONTROL, list_kept_markers, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import delete_absent_ids, follow_without_group, isolate_region, unfollow_index

from common import count_documents, wait_until
from faults import run_fault_scenario


def check_documents(cluster):
    home, east, west = follow_without_group(cluster)
    isolate_region(cluster, "east")
    expected = put_documents(home, "orders", range(3), "home")
    wait_for_count(west, "orders", 3)
    unfollow_index(west, "orders")
    promote_region(east)
    expected |= put_documents(east, "orders", range(10, 15), "east")
    merge_former_leader(cluster, east)
    wait_for_count(home, "orders", 8)
    put_documents(east, "sync", [1], "east")
    wait_for_count(west, "sync", 2)
    delete_absent_ids(west, "orders", [] if IS_CONTROL else range(10, 15))
    expected |= put_documents(west, "orders", range(100, 120), "west")
    isolate_region(cluster, "west")
    promote_region(west, unfollowed_index="orders")
    # Epochs of one number have a random order, so it takes two promotions to exceed west's.
    promote_region(home)
    put_documents(home, "sync", [2], "home")
    wait_for_count(east, "sync", 3)
    promote_region(east)
    merge_former_leader(cluster, east)
    lost = set()
    for port in (home, east):
        wait_until(lambda port=port: (count_documents(port, "orders*")[1] or 0) > 20, 60, f"port {port} has west's documents")
        lost |= expected - list_kept_markers(port, "orders")
    return bool(lost), f"lost {sorted(lost)}"


run_fault_scenario(check_documents, 3, 1)
