"""A read claims to be complete after a restore that left no evidence.

Promise: While the leader may lack acknowledged writes, every read reports incomplete, and max_staleness gets 503.
Steps: two regions. Back home up, cut it off, and put document 2 (201). Restore home without mark_restored, and reconnect.
Expected: document 2, or 503. Actual: 200 without it.
--control sends mark_restored.
"""
from _journal import IS_CONTROL, list_ids, mark_restored, save_snapshot

from common import call_api, wait_until
from faults import run_fault_scenario


def check_undetected_restore(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: list_ids(east, "orders")[1] == ["1"], 30, "east follows")
    save_snapshot(cluster, "home")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/2", {"serial": 2})
    cluster.run_command("kill", "home-0")
    cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    if IS_CONTROL:
        mark_restored(home)
    cluster.run_command("heal")
    wait_until(lambda: list_ids(home, "orders")[0] == 200, 20 if IS_CONTROL else 60)
    status, ids, detail = list_ids(home, "orders")
    return status == 200 and "2" not in ids, f"the fresh read got {status} with ids {ids}: {detail}"


run_fault_scenario(check_undetected_restore, 2, 1)
