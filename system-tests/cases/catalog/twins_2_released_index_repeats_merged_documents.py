"""A wildcard returns documents twice after an unfollowed copy of a merged index enters a failover group.

Promise: Colliding indices merge by id or become NAME-recovered-..., so a search returns each write once.
Steps: west unfollows home's `orders`. East is promoted, creates its own `orders`, and merges home's into it. Then the three form a group.
Expected: west gets 400 until it has copied and deleted its index, and `orders*` returns each document once. Actual: it returns home's from both indices.
--control leaves out the unfollow.
"""
from _local_indices import IS_CONTROL, list_kept_markers, list_sources, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import REGIONS, enter_group_after_copying, follow_without_group, isolate_region, unfollow_index

from common import call_api, wait_until
from faults import run_fault_scenario


def check_wildcard(cluster):
    home, east, west = follow_without_group(cluster)
    isolate_region(cluster, "east")
    expected = put_documents(home, "orders", range(3), "home")
    wait_for_count(west, "orders", 3)
    if not IS_CONTROL:
        unfollow_index(west, "orders")
        expected |= put_documents(west, "orders", [100], "west")
    promote_region(east)
    expected |= put_documents(east, "orders", [10], "east")
    merge_former_leader(cluster, east)
    wait_for_count(home, "orders", 4)
    for port in (east, home):
        call_api(port, "PUT", "/_failover/group", {"clusters": list(REGIONS)})
    copied = list_kept_markers(west, "orders") if not IS_CONTROL else set()
    is_refused = enter_group_after_copying(west, "orders", "copy")
    wait_until(lambda: list_kept_markers(east, "orders") | list_kept_markers(east, "copy") >= expected, 60, "east has every write")
    if is_refused:
        wait_for_count(east, "copy", len(copied))
    actual = sorted(source["marker"] for source in list_sources(east, "orders*"))
    return actual != sorted(expected - {"west:100"}) or is_refused == IS_CONTROL, f"the group was refused: {is_refused}; orders* has {actual}"


run_fault_scenario(check_wildcard, 3, 1)
