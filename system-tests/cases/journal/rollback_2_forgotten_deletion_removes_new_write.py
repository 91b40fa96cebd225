"""After accept_loss, a restored leader whose wall clock is behind acknowledges a write that an older deletion then removes.

Promise: An acknowledged write survives.
Steps: two regions. Back home up, restart it, and delete document 1; east follows. Restore home with its clock an hour behind,
while its store is down and east is unreachable. Send accept_loss, put document 1 again (200), and reconnect.
Expected: the last acknowledged put is stored. Actual: 404 in both regions and no conflict entry.
--control restores home with the right time. --restart restarts home before the reconnection.
"""
import sys
import time

from _journal import IS_CONTROL, list_ids, save_snapshot

from common import call_api, count_documents, is_reconciled, is_writable, send_request, wait_until
from faults import run_fault_scenario, set_clock_offset


def check_slow_clock(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/orders/_doc/1", {"state": "first"})
    save_snapshot(cluster, "home")
    cluster.run_command("kill", "home-0")
    time.sleep(5)
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_reconciled(home), 60, "home takes writes")
    call_api(home, "DELETE", "/orders/_doc/1")
    wait_until(lambda: list_ids(east, "orders")[:2] == (200, []), 30, "east has the deletion")
    cluster.run_command("kill", "home")
    cluster.restore_data("home")
    cluster.run_command("partition", "home", "east")
    if not IS_CONTROL:
        set_clock_offset(cluster, "home-0", -3600)
    cluster.run_command("start", "home-0")
    wait_until(lambda: send_request(home, "POST", "/_failover/accept_loss")[0] == 200 and is_writable(home), 60, "home takes writes")
    status = send_request(home, "PUT", "/orders/_doc/1?timeout=5s", {"state": "last"})[0]
    if "--restart" in sys.argv:
        cluster.run_command("kill", "home-0")
        cluster.run_command("start", "home-0")
    cluster.run_command("heal")
    cluster.run_command("start", "home-store")

    def is_complete():
        if not send_request(home, "GET", "/_failover")[1].get("unreconciled_shards", True):
            send_request(home, "POST", "/_failover/accept_loss")
        return all(list_ids(port, "orders")[0] == 200 for port in (home, east))
    time.sleep(10)
    wait_until(is_complete, 60, "complete reads")
    ids = [list_ids(port, "orders")[1] for port in (home, east)]
    return status in (200, 201) and ids != [["1"], ["1"]], (
        f"the last put got {status}; ids in home and east {ids}; conflict entries {count_documents(home, 'convoy-conflicts*')[1]}")


run_fault_scenario(check_slow_clock, 2, 1, "faketime")
