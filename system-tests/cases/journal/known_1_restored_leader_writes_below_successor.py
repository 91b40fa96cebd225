"""A restored leader's write loses to an earlier delete of a successor that it has not heard of.

Promise: An acknowledged write survives.
Steps: two regions. Back home up, switch over and back, and stop it. Promote east, and delete document 1 there.
Cut east off, restore home, send it mark_restored and accept_loss, and put document 1 (200). Reconnect.
Expected: the document stays. Actual: it is gone.
--control reconnects before the put.
"""
from _journal import IS_CONTROL, list_ids, mark_restored, promote_region, save_snapshot

from common import Cluster, call_api, is_reconciled, is_writable, wait_until
from faults import run_fault_scenario


def check_later_write(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: list_ids(east, "orders")[1] == ["1"], 30, "east follows")
    save_snapshot(cluster, "home")
    # The restored home begins epoch 2, so east needs a higher number to be certain to lead when they meet.
    for port in (east, home):
        promote_region(port)
        wait_until(lambda leader=port: is_reconciled(leader), 60, "the switchover is complete")
    cluster.run_command("kill", "home-0")
    promote_region(east)
    call_api(east, "DELETE", "/orders/_doc/1")
    cluster.run_command("partition", "home", "east")
    cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    mark_restored(home)
    call_api(home, "POST", "/_failover/accept_loss")
    wait_until(lambda: is_writable(home), 60, "the restored home takes writes")
    if IS_CONTROL:
        cluster.run_command("heal")
        wait_until(lambda: not is_writable(home), 60, "home follows")
    call_api(east if IS_CONTROL else home, "PUT", "/orders/_doc/1", {"serial": 2})
    cluster.run_command("heal")
    wait_until(lambda: not is_writable(home), 60, "home follows")
    call_api(east, "POST", "/_failover/accept_loss")
    wait_until(lambda: is_reconciled(east) and list_ids(east, "orders", "max_staleness=0")[0] == 200, 60, "east has merged the tail of home")
    status, ids, _ = list_ids(east, "orders", "max_staleness=0")
    return "1" not in ids, f"the fresh read got {status} with ids {ids}"


run_fault_scenario(check_later_write, 2, 1)
