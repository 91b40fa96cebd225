"""Deletes in an unfollowed copy remove the documents of an index that the leader has since merged into the shared copy.

Promise: A delete from before the promotion removes only versions that its copy had seen.
Steps: home is cut off and creates `orders`. East is promoted and creates its own. West unfollows that and deletes home's ids.
East merges home's index. West is promoted, and merges the others.
Expected: home's documents stay. Actual: they are in no index and no conflict entry, if the hidden index is joined before east's tail.
--control leaves out the deletes. This case depends on timing.
"""
from _local_indices import IS_CONTROL, list_kept_markers, merge_former_leader, put_documents, wait_for_count
from _three_regions import delete_absent_ids, follow_without_group, isolate_region, promote_region, unfollow_index

from common import call_api
from faults import run_fault_scenario


def check_documents(cluster):
    home, east, west = follow_without_group(cluster)
    isolate_region(cluster, "home")
    expected = put_documents(home, "orders", range(3), "home")
    promote_region(east)
    expected |= put_documents(east, "orders", [10], "east")
    wait_for_count(west, "orders", 1)
    unfollow_index(west, "orders")
    delete_absent_ids(west, "orders", [] if IS_CONTROL else range(3))
    # A tail of many pages delays east's copy of home's documents.
    for _ in range(20):
        call_api(east, "POST", "/orders/_bulk", '{"index":{"_id":"10"}}\n{"marker":"east:10"}\n' * 5000)
    merge_former_leader(cluster, east)
    wait_for_count(home, "orders", 4)
    isolate_region(cluster, "west")
    promote_region(west)
    merge_former_leader(cluster, west)
    call_api(west, "POST", "/_refresh")
    lost = expected - list_kept_markers(west, "orders")
    return bool(lost), f"lost {sorted(lost)}"


run_fault_scenario(check_documents, 3, 1)
