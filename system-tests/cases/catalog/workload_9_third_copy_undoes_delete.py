"""A deleted version returns from an unfollowed copy, after the merge of another unfollowed copy has dropped the delete.

Promise: A delete from before the promotion removes the versions that its copy had seen.
Steps: west unfollows `orders` and writes id 5. East is promoted and writes id 5. Home copies that and unfollows, and east deletes id 5.
West is promoted and merges east's copy. Home is promoted and merges the result.
Expected: west's version is visible. Actual: east's deleted version is.
--control leaves out west's write.
"""
from _local_indices import IS_CONTROL, list_sources, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import follow_without_group, isolate_region, unfollow_index

from common import call_api
from faults import run_fault_scenario


def promote_and_merge(cluster, region, unfollowed_index=None):
    isolate_region(cluster, region)
    promote_region(cluster.get_port(region), unfollowed_index)
    merge_former_leader(cluster, cluster.get_port(region))


def check_delete(cluster):
    home, east, west = follow_without_group(cluster)
    expected = put_documents(home, "orders", [0], "home")
    for port in (east, west):
        wait_for_count(port, "orders", 1)
    unfollow_index(west, "orders")
    if not IS_CONTROL:
        expected |= put_documents(west, "orders", [5], "west")
    promote_and_merge(cluster, "east")
    put_documents(east, "orders", [5], "east")
    wait_for_count(home, "orders", 2)
    unfollow_index(home, "orders")
    call_api(east, "DELETE", "/orders/_doc/5")
    promote_and_merge(cluster, "west", unfollowed_index="orders")
    promote_and_merge(cluster, "home", unfollowed_index="orders")
    call_api(home, "POST", "/_refresh")
    actual = {source["marker"] for source in list_sources(home, "orders")}
    return actual != expected, f"missing {sorted(expected - actual)}, unexpected {sorted(actual - expected)}"


run_fault_scenario(check_delete, 3, 1)
