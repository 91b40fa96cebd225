"""An alias returns documents twice after an unfollowed copy of a merged index got a recovered name.

Promise: Colliding indices merge by id or become NAME-recovered-..., so a search returns each write once.
Steps: those of workload-8, with a template that gives `orders` an alias.
Expected: the alias returns every write once. Actual: it returns home's from the recovered index too.
--control leaves out the unfollow.
"""
from _local_indices import IS_CONTROL, list_kept_markers, list_sources, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import follow_without_group, isolate_region, unfollow_index

from common import call_api, send_request, wait_until
from faults import run_fault_scenario


def wait_for_merges(port):
    wait_until(lambda: set(call_api(port, "GET", "/_failover")["unreconciled_shards"]) == {"west"}, 60, "only west's tail is missing")


def check_alias(cluster):
    home, east, west = ports = follow_without_group(cluster)
    call_api(home, "PUT", "/_index_template/orders", {"index_patterns": ["orders"], "template": {"aliases": {"sales": {}}}})
    wait_until(lambda: send_request(east, "GET", "/_index_template/orders")[0] == 200, 30, "east has the template")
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
    promote_region(home)
    wait_for_merges(home)
    promote_region(east)
    wait_for_merges(east)
    merge_former_leader(cluster, east)
    for port in ports:
        wait_until(lambda port=port: list_kept_markers(port, "orders") == expected, 60, f"port {port} has every write")
    actual = [sorted(source["marker"] for source in list_sources(port, "sales")) for port in ports]
    return actual != [sorted(expected)] * 3, f"the alias has {actual} in home, east and west"


run_fault_scenario(check_alias, 3, 1)
