"""A successor merges two indices that its predecessor had under two names, and a delete in one removes a write in the other.

Promise: A write counts as saved once the leader cluster acknowledges it.
Steps: east has a local `orders` and is promoted, so it adopts home's `orders` as `orders-recovered-...`. East replaces its own `orders`,
puts id 6 in the recovered index and deletes id 6 in `orders`. West, which has home's index as `orders`, is promoted and merges east's catalog.
Expected: the put stays. Actual: it is in no index and no conflict entry.
--control leaves out the delete.
"""
from _local_indices import IS_CONTROL, list_kept_markers, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import REGIONS, delete_absent_ids, isolate_region, promote_east_without_merge

from common import call_api, wait_until
from faults import run_fault_scenario


def check_write(cluster) -> tuple[bool, str]:
    home, east, west = (cluster.get_port(region) for region in REGIONS)
    for port in (home, east, west):
        call_api(port, "DELETE", "/_failover/group")
    put_documents(home, "sync", [0], "home")
    for port, pattern in ((east, "sync"), (west, "*")):
        call_api(port, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": [pattern]})
        wait_for_count(port, "sync", 1)
    put_documents(east, "orders", [100], "local")
    expected = put_documents(home, "orders", [0], "home")
    wait_for_count(west, "orders", 1)

    isolate_region(cluster, "home")
    promote_east_without_merge(cluster)
    cluster.run_command("pause", "west")
    cluster.run_command("heal")
    isolate_region(cluster, "west")
    cluster.run_command("resume", "west")
    wait_for_count(east, "orders-recovered-*", 1)
    recovered_name, = call_api(east, "GET", "/orders-recovered-*")

    call_api(east, "DELETE", "/orders")
    expected |= put_documents(east, "orders", range(10, 20), "east")
    expected |= put_documents(east, recovered_name, [6], "east")
    delete_absent_ids(east, "orders", [] if IS_CONTROL else [6])
    promote_region(west)
    merge_former_leader(cluster, west)
    wait_until(lambda: list_kept_markers(west, "orders") >= expected, 10)
    lost = expected - list_kept_markers(west, "orders")
    return bool(lost), f"lost {sorted(lost)}"


run_fault_scenario(check_write, 3, 1)
