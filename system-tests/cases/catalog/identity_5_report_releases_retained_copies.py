"""A report of one follower makes the leader remove a deleted index's copies, whose tail another follower needs.

Promise: An index that one leader deleted and a later one wrote in stays, with all its documents.
Steps: east is cut off. Home writes to `orders` and deletes it, and west mirrors that. West restarts, so home merges its catalog.
East is promoted and writes to `orders`. Heal.
Expected: `orders` has every write. Actual: it lacks home's last one.
--control leaves out the restart.
"""
import time

from _local_indices import IS_CONTROL, list_kept_markers, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import follow_without_group, isolate_region

from common import call_api, send_request, wait_until
from faults import run_fault_scenario

# West reports once its wait after a boot has ended, which nothing shows while east keeps home incomplete.
REPORT_DELAY_SECONDS = 20


def check_tail(cluster) -> tuple[bool, str]:
    home, east, west = follow_without_group(cluster)
    expected = put_documents(home, "orders", [0], "home")
    for port in (east, west):
        wait_for_count(port, "orders", 1)
    isolate_region(cluster, "east")
    expected |= put_documents(home, "orders", [1], "home")
    call_api(home, "DELETE", "/orders")
    wait_until(lambda: send_request(west, "GET", "/orders")[0] == 404, 30, "west mirrors the deletion")
    if not IS_CONTROL:
        cluster.run_command("kill", "west-0")
        cluster.run_command("start", "west-0")
    put_documents(home, "sync", [1], "home")
    wait_for_count(west, "sync", 2)
    time.sleep(REPORT_DELAY_SECONDS)
    promote_region(east)
    expected |= put_documents(east, "orders", [10], "east")
    merge_former_leader(cluster, east)
    wait_until(lambda: list_kept_markers(east, "orders") == expected, 10)
    actual = list_kept_markers(east, "orders")
    return actual != expected, f"orders has {sorted(actual)}"


run_fault_scenario(check_tail, 3, 1)
