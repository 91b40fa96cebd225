"""After the leader's deletion of an index, a group stores a second unfollowed copy's stale version over a newer one.

Promise: A group stores the documents that a cluster took before it joined as new writes. A version that it only replicated is no such write.
Steps: east unfollows home's `orders`, home replaces id 0, and west unfollows too. East replaces id 0, and home deletes `orders`.
East joins a group with home, and then west.
Expected: each gets 400 until it has copied and deleted its index, and east's version stays. Actual: it has home's from west's copy, and east's is only in convoy-conflicts.
--control leaves out home's deletion.
"""
from _local_indices import IS_CONTROL, list_kept_markers, list_sources, put_documents, wait_for_count
from _three_regions import REGIONS, enter_group_after_copying, follow_without_group, unfollow_index

from common import call_api, is_reconciled, wait_until
from faults import run_fault_scenario


def check_versions(cluster):
    home, east, west = follow_without_group(cluster)
    put_documents(home, "orders", [0], "first")
    wait_for_count(east, "orders", 1)
    unfollow_index(east, "orders")
    put_documents(home, "orders", [0, 1], "second")
    wait_for_count(west, "orders", 2)
    unfollow_index(west, "orders")
    put_documents(east, "orders", [0], "east")
    put_documents(west, "orders", [100], "west")
    if not IS_CONTROL:
        call_api(home, "DELETE", "/orders?purge=true")
        wait_until(lambda: not call_api(home, "GET", "/_erasure")["pending"], 60, "home has erased its copies")
    call_api(home, "PUT", "/_failover/group", {"clusters": list(REGIONS)})
    refusals = []
    for port, region, marker in ((east, "east", "east:0"), (west, "west", "west:100")):
        refusals.append(enter_group_after_copying(port, "orders", f"copy-{region}"))
        wait_until(lambda marker=marker: marker in list_kept_markers(home, "orders") | list_kept_markers(home, "copy") and is_reconciled(home),
                   60, f"home has the write of {region}")
    actual = sorted(source["marker"] for source in list_sources(home, "orders*,copy*"))
    return "east:0" not in actual or not all(refusals), f"the group was refused: {refusals}; the indices have {actual}"


run_fault_scenario(check_versions, 3, 1)
