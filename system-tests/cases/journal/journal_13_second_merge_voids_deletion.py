"""A new leader that merges a joiner's index a second time voids the acknowledged deletion of that index.

Promise: A deleted index does not return, unless a later leader wrote in it.
Steps: home has the index "orders", which east pauses. West joins the group with its own "orders", and home merges it. East is
cut off, and a client deletes "orders" on home (200). East is promoted by force and then reconnected. No client writes after the deletion.
Expected: "orders" is gone. Actual: it is back in every region with all its documents.
--control does not pause east, which then already has the result of the first merge.
"""
import time

from _journal import IS_CONTROL, follow_leader, list_ids, rebuild_region

from common import call_api, count_documents, is_reconciled, send_request, wait_until
from faults import run_fault_scenario


def check_second_merge(cluster):
    home, east, west = ports = [cluster.get_port(name) for name in ("home", "east", "west")]
    call_api(home, "PUT", "/orders/_doc/home", {"serial": 0})
    wait_until(lambda: count_documents(east, "orders")[1] == 1, 30, "east follows")
    if not IS_CONTROL:
        call_api(east, "POST", "/orders/_ccr/pause_follow")
    settings = rebuild_region(cluster, "west")
    call_api(west, "PUT", "/orders/_doc/west", {"serial": 1})
    follow_leader(west, settings, has_group=True)
    wait_until(lambda: list_ids(west, "orders")[1] == ["home", "west"] and is_reconciled(home), 70, "home merges west's index")
    time.sleep(3)
    cluster.run_command("partition", "east", "home")
    cluster.run_command("partition", "east", "west")
    call_api(home, "DELETE", "/orders")
    call_api(east, "POST", "/_failover/promote?force=true")
    wait_until(lambda: count_documents(east, "orders")[1] == 2, 15)
    cluster.run_command("heal")
    wait_until(lambda: all(send_request(port, "GET", "/_failover")[1].get("leader") == "east" and list_ids(port, "orders*")[0] == 200
                           for port in ports), 60, "complete reads under east")
    wait_until(lambda: all(list_ids(port, "orders*")[:2] == (200, []) for port in ports), 15)
    ids = [list_ids(port, "orders*")[1] for port in ports]
    return any(ids), f"ids of the deleted index in home, east and west: {ids}"


run_fault_scenario(check_second_merge, 3, 1)
