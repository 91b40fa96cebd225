"""A leader that is restored to before a failover acknowledges a write that an older deletion then removes.

Promise: An acknowledged write survives.
Steps: two regions. Back home up, promote east, and delete document 1 there. Restore home while it is cut off, put document 1, and reconnect.
Expected: the put is refused or stored.
--control restarts home without the restore.
"""
import glob

from _journal import IS_CONTROL, list_ids, promote_region, save_snapshot

from common import call_api, is_writable, send_request, wait_until
from faults import run_fault_scenario


def read_leader_record(cluster):
    paths = glob.glob(cluster.directory + "/home-store/**/*boot-leader*", recursive=True)
    try:
        with open(paths[0], "rb") as file:
            return file.read()
    except (IndexError, FileNotFoundError):
        return None


def check_forgotten_epoch(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/orders/_doc/1", {"state": "first"})
    wait_until(lambda: list_ids(east, "orders")[1] == ["1"], 30, "east follows")
    wait_until(lambda: read_leader_record(cluster), 15)
    cluster.run_command("kill", "home-0")
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_writable(home) and list_ids(east, "orders")[0] == 200, 60, "home takes writes")
    save_snapshot(cluster, "home")
    record = read_leader_record(cluster)
    promote_region(east)
    call_api(east, "DELETE", "/orders/_doc/1")
    wait_until(lambda: list_ids(home, "orders")[:2] == (200, []), 30, "home has the deletion")
    wait_until(lambda: read_leader_record(cluster) != record, 15)
    cluster.run_command("kill", "home-0")
    if not IS_CONTROL:
        cluster.restore_data("home")
    cluster.run_command("partition", "home", "east")
    cluster.run_command("start", "home-0")
    wait_until(lambda: is_writable(home), 15)
    status = send_request(home, "PUT", "/orders/_doc/1?timeout=3s", {"state": "last"})[0]
    cluster.run_command("heal")

    def is_complete():
        if send_request(home, "GET", "/_failover")[1].get("leader") != "east":
            return False
        if not send_request(east, "GET", "/_failover")[1].get("unreconciled_shards", True):
            send_request(east, "POST", "/_failover/accept_loss")
        return all(list_ids(port, "orders")[0] == 200 for port in (home, east))
    wait_until(is_complete, 60, "complete reads")
    ids = [list_ids(port, "orders")[1] for port in (home, east)]
    return status in (200, 201) and ids != [["1"], ["1"]], f"the last put got {status}; ids in home and east {ids}"


run_fault_scenario(check_forgotten_epoch, 2, 1)
