"""An alias returns documents twice after the promotion of the cluster that has an unfollowed copy of a merged index.

Promise: Colliding indices merge by id or become NAME-recovered-..., so a search returns each write once.
Steps: west unfollows home's `orders`, which has its template's alias. East is promoted, creates its own `orders`, and merges home's into it.
Then west is promoted, and adopts east's index under a recovered name.
Expected: the alias returns no document twice. Actual: it returns home's from both indices.
--control leaves out the unfollow.
"""
from _local_indices import IS_CONTROL, list_kept_markers, list_sources, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import follow_without_group, isolate_region, unfollow_index

from common import call_api, send_request, wait_until
from faults import run_fault_scenario


def check_alias(cluster):
    home, east, west = follow_without_group(cluster)
    call_api(home, "PUT", "/_index_template/orders", {"index_patterns": ["orders"], "template": {"aliases": {"sales": {}}}})
    wait_until(lambda: send_request(east, "GET", "/_index_template/orders")[0] == 200, 30, "east has the template")
    isolate_region(cluster, "east")
    shared_markers = put_documents(home, "orders", range(3), "home")
    wait_for_count(west, "orders", 3)
    if not IS_CONTROL:
        unfollow_index(west, "orders")
    promote_region(east)
    all_markers = shared_markers | put_documents(east, "orders", [10], "east")
    merge_former_leader(cluster, east)
    wait_for_count(home, "orders", 4)
    put_documents(east, "sync", [1], "east")
    wait_for_count(west, "sync", 2)
    isolate_region(cluster, "west")
    promote_region(west, unfollowed_index=None if IS_CONTROL else "orders")
    merge_former_leader(cluster, west)
    wait_until(lambda: list_kept_markers(west, "orders") == all_markers, 60, "west has every write")
    actual = sorted(source["marker"] for source in list_sources(west, "sales"))
    return any(actual.count(marker) != 1 for marker in shared_markers), f"the alias has {actual}"


run_fault_scenario(check_alias, 3, 1)
