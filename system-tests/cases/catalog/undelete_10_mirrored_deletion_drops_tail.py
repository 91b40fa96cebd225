"""A former leader mirrors its successor's deletion and drops its tail, although a third cluster then voids that deletion.

Promise: An index that one leader deleted and a later one wrote in stays, with all its documents.
Steps: home is cut off and writes to `orders`. East is promoted, west is cut off, and east deletes `orders`. Home returns and follows east.
West is promoted and writes to `orders`. Heal.
Expected: `orders` has all three documents. Actual: it stays without home's last write.
--control keeps home cut off until the end.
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
    isolate_region(cluster, "home")
    expected |= put_documents(home, "orders", [1], "home")
    promote_region(east)
    put_documents(east, "sync", [1], "east")
    wait_until(lambda: send_request(west, "GET", "/sync")[0] == 200, 30, "west follows east")
    isolate_region(cluster, "west")
    call_api(east, "DELETE", "/orders?purge=true")
    if not IS_CONTROL:
        # A heal ends every partition, so west is paused until it is cut off again.
        cluster.run_command("pause", "west-0")
        cluster.run_command("heal")
        isolate_region(cluster, "west")
        cluster.run_command("resume", "west-0")
        wait_until(lambda: send_request(home, "GET", "/orders")[0] == 404, 60, "home mirrors the deletion")
    promote_region(west)
    expected |= put_documents(west, "orders", [10], "west")
    cluster.run_command("heal")
    wait_until(lambda: any(map(is_reconciled, ports)) and all(
        send_request(port, "GET", "/orders*/_count?max_staleness=0")[0] == 200 for port in ports), 90, "every region's reads are complete")
    actual = [sorted(list_kept_markers(port, "orders")) for port in ports]
    return actual != [sorted(expected)] * 3, f"in home, east and west, orders has {actual}"


run_fault_scenario(check_tail, 3, 1)
