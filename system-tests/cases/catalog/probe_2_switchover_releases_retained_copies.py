"""A planned switchover removes the copies of a deleted index, whose tail a follower that is cut off still needs.

Promise: An index that one leader deleted and a later one wrote in stays, with all its documents.
Steps: east is cut off. Home writes to `orders` and deletes it, and west mirrors that. Home hands the leadership to west.
East is promoted and writes to `orders`. Heal.
Expected: `orders` has all three documents. Actual: it stays without home's last write.
--control leaves out the switchover.
"""
from _local_indices import IS_CONTROL, list_kept_markers, put_documents, wait_for_count
from _three_regions import follow_without_group, isolate_region, promote_region

from common import Cluster, call_api, is_reconciled, send_request, wait_until
from faults import run_fault_scenario


def check_tail(cluster: Cluster) -> tuple[bool, str]:
    home, east, west = ports = follow_without_group(cluster)
    expected = put_documents(home, "orders", [0], "home")
    for port in (east, west):
        wait_for_count(port, "orders", 1)
    isolate_region(cluster, "east")
    expected |= put_documents(home, "orders", [1], "home")
    call_api(home, "DELETE", "/orders")
    wait_until(lambda: send_request(west, "GET", "/orders")[0] == 404, 30, "west mirrors the deletion")
    if not IS_CONTROL:
        promote_region(west)
        put_documents(west, "sync", [1], "west")
        wait_for_count(home, "sync", 2)
    promote_region(east)
    expected |= put_documents(east, "orders", [10], "east")
    cluster.run_command("heal")
    wait_until(lambda: any(map(is_reconciled, ports)) and all(
        send_request(port, "GET", "/orders*/_count?max_staleness=0")[0] == 200 for port in ports), 90, "every region's reads are complete")
    actual = [sorted(list_kept_markers(port, "orders")) for port in ports]
    return actual != [sorted(expected)] * 3, f"in home, east and west, orders has {actual}"


run_fault_scenario(check_tail, 3, 1)
