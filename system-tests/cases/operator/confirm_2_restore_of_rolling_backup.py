"""Promise: a region that is restored from a backup serves again after the steps of the manual.

Steps: three nodes hold 100 events. Stop each in turn, copy its disk and start it. Restore all three copies, and send `mark_restored` and `accept_loss`.
Expected: every event is served, after `_repair?accept_data_loss=true` if health reports a quarantine.
--control copies the disks while all nodes are stopped, and must need no repair.
"""
from _operations import IS_CONTROL, copy_directory, get_count, run_case, start_nodes, stop_nodes, store_events, wait_for_green

from common import call_api, restore_snapshot, send_request, wait_until


def run_steps(deployment):
    def is_quarantined():
        return "quarantined_copies" in str(send_request(port, "GET", "/_cluster/health")[1])

    nodes = deployment.create_nodes(3, 3)
    port = nodes[0].port
    start_nodes(nodes)
    store_events(port, "orders", range(100))
    for group in [nodes] if IS_CONTROL else [[node] for node in nodes]:
        wait_for_green(port)
        stop_nodes(group)
        for node in group:
            copy_directory(node.data_directory, node.data_directory + ".old")
        if nodes[-1] not in group:
            start_nodes(group)
    stop_nodes(nodes)
    for node in nodes:
        restore_snapshot(node.data_directory + ".old", node.data_directory)
    start_nodes(nodes)
    call_api(port, "POST", "/_failover/mark_restored")
    call_api(port, "POST", "/_failover/accept_loss")
    wait_until(lambda: is_quarantined() or get_count(port, "orders") == 100, 60)
    needs_repair = is_quarantined()
    if needs_repair:
        call_api(port, "POST", "/orders/_repair?accept_data_loss=true")
    is_served = wait_until(lambda: get_count(port, "orders") == 100, 60) is not None
    return not is_served or (IS_CONTROL and needs_repair), f"a repair was needed: {needs_repair}; all 100 events are served: {is_served}"


run_case(run_steps)
