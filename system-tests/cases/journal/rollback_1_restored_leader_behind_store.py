"""A read claims to be complete after an unmarked restore, although the object store holds a later write.

Promise: While the leader may lack acknowledged writes, every read reports incomplete, and max_staleness gets 503.
Steps: those of journal-14, with a flush after the second put.
Expected: 503 in both regions, and health that is not green on home, until accept_loss. Actual: 200 without document 2, and green.
--control restarts home on its own disk.
"""
from _journal import IS_CONTROL, list_ids, save_snapshot

from common import call_api, is_writable, send_request, wait_until
from faults import get_health, run_fault_scenario


def check_detection(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")

    def get_observation():
        return [list_ids(home, "orders")[:2], list_ids(east, "orders")[:2], get_health(home)]

    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: list_ids(east, "orders")[1] == ["1"], 30, "east follows")
    save_snapshot(cluster, "home")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/2", {"serial": 2})
    call_api(home, "POST", "/orders/_flush")
    cluster.run_command("kill", "home-0")
    if not IS_CONTROL:
        cluster.restore_data("home")
    cluster.run_command("start", "home-0")
    cluster.run_command("heal")
    wait_until(lambda: is_writable(home), 60, "home takes writes")
    ids = ["1", "2"] if IS_CONTROL else ["1"]
    complete = [(200, ids), (200, ids), "green"]
    if not IS_CONTROL:
        wait_until(lambda: send_request(home, "GET", "/_failover")[1].get("unproven_epochs") and is_writable(home), 30)
        if wait_until(lambda: any(value in complete for value in get_observation()), 15):
            return True, f"fresh reads in home and east, and health, without document 2: {get_observation()}"
        call_api(home, "POST", "/_failover/accept_loss")
    has_recovered = wait_until(lambda: get_observation() == complete, 60)
    return not has_recovered, f"fresh reads in home and east, and health, at the end: {get_observation()}"


run_fault_scenario(check_detection, 2, 1)
