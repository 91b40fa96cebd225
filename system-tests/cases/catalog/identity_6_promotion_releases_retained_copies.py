"""A former leader that is promoted again before it has reported loses the tail of a deleted index.

Promise: An index that one leader deleted and a later one wrote in stays, with all its documents.
Steps: home is cut off, writes to `orders` and deletes it. East is promoted and writes to `orders`. Home learns of that epoch from west,
and is promoted before it has reached east. Heal.
Expected: `orders` has every write. Actual: it lacks home's last one.
--control leaves out home's promotion.
"""
from _local_indices import IS_CONTROL, list_kept_markers, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import follow_without_group, isolate_region

from common import call_api, wait_until
from faults import run_fault_scenario


def check_tail(cluster) -> tuple[bool, str]:
    home, east, west = follow_without_group(cluster)
    expected = put_documents(home, "orders", [0], "home")
    for port in (east, west):
        wait_for_count(port, "orders", 1)
    isolate_region(cluster, "home")
    expected |= put_documents(home, "orders", [1], "home")
    call_api(home, "DELETE", "/orders")
    promote_region(east)
    expected |= put_documents(east, "orders", [10], "east")
    wait_for_count(west, "orders", 2)
    cluster.run_command("pause", "east")
    cluster.run_command("heal")
    cluster.run_command("partition", "home", "east")
    wait_until(lambda: call_api(home, "GET", "/_failover")["leader"] == "east", 60, "home enters east's epoch")
    leader = east if IS_CONTROL else home
    if not IS_CONTROL:
        promote_region(home)
    cluster.run_command("resume", "east")
    merge_former_leader(cluster, leader)
    wait_until(lambda: all(list_kept_markers(port, "orders") == expected for port in (home, east, west)), 20)
    actual = [sorted(list_kept_markers(port, "orders")) for port in (home, east, west)]
    return actual != [sorted(expected)] * 3, f"orders has {actual}"


run_fault_scenario(check_tail, 3, 1)
