"""A wildcard returns documents twice after an unfollowed copy of a merged index got a recovered name.

Promise: Colliding indices merge by id or become NAME-recovered-..., so a search returns each write once.
Steps: those of joins-2, without the alias.
Expected: `orders*` returns each document once. Actual: it returns home's from both indices.
--control leaves out the unfollow.
"""
from _local_indices import IS_CONTROL, list_kept_markers, list_sources, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import follow_without_group, isolate_region, unfollow_index

from common import call_api, wait_until
from faults import run_fault_scenario


def wait_for_merges(port):
    wait_until(lambda: set(call_api(port, "GET", "/_failover")["unreconciled_shards"]) == {"west"}, 60, "only west's tail is missing")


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
    put_documents(east, "sync", [1], "east")
    wait_for_count(west, "sync", 2)
    isolate_region(cluster, "west")
    promote_region(west, unfollowed_index=None if IS_CONTROL else "orders")
    # Epochs of one number have a random order, so it takes two promotions to exceed west's.
    for port in (home, east):
        promote_region(port)
        wait_for_merges(port)
    merge_former_leader(cluster, east)
    wait_until(lambda: list_kept_markers(east, "orders") >= expected, 60, "east has every write")
    actual = sorted(source["marker"] for source in list_sources(east, "orders*"))
    return actual != sorted(expected), f"orders* has {actual}"


run_fault_scenario(check_wildcard, 3, 1)
