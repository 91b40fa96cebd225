"""After accept_loss, a restored leader whose wall clock is behind deletes an index, and a forgotten one of that name takes its place.

Promise: a deletion removes every earlier index of its name, also one that the deleting cluster never saw (catalog.md).
Steps: two regions. Back home up, restart it, and create `orders`; east follows. Restore home with its clock an hour behind,
while its store is down and east is unreachable. Send accept_loss, create and delete `orders`, and reconnect.
Expected: no index `orders`. Actual: it has the forgotten document.
--control restores home with the right time.
"""
import time

from _journal import IS_CONTROL, list_ids, save_snapshot

from common import call_api, is_reconciled, is_writable, send_request, wait_until
from faults import run_fault_scenario, set_clock_offset


def check_deletion(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/other/_doc/1", {"state": "first"})
    save_snapshot(cluster, "home")
    cluster.run_command("kill", "home-0")
    time.sleep(5)
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_reconciled(home), 60, "home takes writes")
    call_api(home, "PUT", "/orders/_doc/forgotten", {"state": "first"})
    wait_until(lambda: list_ids(east, "orders")[:2] == (200, ["forgotten"]), 30, "east has the index")
    cluster.run_command("kill", "home")
    cluster.restore_data("home")
    cluster.run_command("partition", "home", "east")
    if not IS_CONTROL:
        set_clock_offset(cluster, "home-0", -3600)
    cluster.run_command("start", "home-0")
    wait_until(lambda: send_request(home, "POST", "/_failover/accept_loss")[0] == 200 and is_writable(home), 60, "home takes writes")
    call_api(home, "PUT", "/orders/_doc/new", {"state": "last"})
    call_api(home, "DELETE", "/orders")
    cluster.run_command("heal")
    cluster.run_command("start", "home-store")

    def is_complete():
        if not send_request(home, "GET", "/_failover")[1].get("unreconciled_shards", True):
            send_request(home, "POST", "/_failover/accept_loss")
        return all(list_ids(port, "other")[0] == 200 for port in (home, east))
    time.sleep(10)
    wait_until(is_complete, 60, "complete reads")
    results = [list_ids(port, "orders")[:2] for port in (home, east)]
    return any(status == 200 for status, _ in results), f"in home and east, a search of the deleted index gets {results}"


run_fault_scenario(check_deletion, 2, 1, "faketime")
