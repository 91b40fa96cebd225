"""A deletion that arrives after accept_loss does not remove the documents that were joined into another index.

Promise: A deleted stream or index does not return, unless a later leader wrote in it.
Steps: as in simulator-2, but east gets accept_loss and makes west's copy searchable before home returns.
Expected: only east's documents. Actual: home's too.
--control leaves accept_loss out.
"""
from _local_indices import IS_CONTROL, list_kept_markers, merge_former_leader, put_documents, wait_for_count

from common import call_api, is_writable, wait_until
from faults import run_fault_scenario


def check_deletion(cluster):
    home, east, west = (cluster.get_port(region) for region in ("home", "east", "west"))
    for port in (home, east, west):
        call_api(port, "DELETE", "/_failover/group")
    put_documents(home, "sync", [0], "home")
    for port in (east, west):
        call_api(port, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["*"]})
        wait_for_count(port, "sync", 1)
    cluster.run_command("partition", "home", "east")
    deleted_markers = put_documents(home, "orders", range(3), "home")
    wait_for_count(west, "orders", 3)
    cluster.run_command("partition", "home", "west")
    call_api(home, "DELETE", "/orders")
    cluster.run_command("partition", "east", "west")
    call_api(east, "POST", "/_failover/promote")
    wait_until(lambda: is_writable(east), 30, "east is writable")
    put_documents(east, "orders", [10], "east")
    cluster.run_command("pause", "home")
    cluster.run_command("heal")
    if not IS_CONTROL:
        call_api(east, "POST", "/_failover/accept_loss")
        wait_until(lambda: deleted_markers <= list_kept_markers(east, "orders"), 60, "east shows west's copy")
    cluster.run_command("resume", "home")
    merge_former_leader(cluster, east)
    wait_until(lambda: not deleted_markers & list_kept_markers(east, "orders"), 10)
    markers = list_kept_markers(east, "orders")
    return markers != {"east:10"}, f"orders has {sorted(markers)}"


run_fault_scenario(check_deletion, 3, 1)
