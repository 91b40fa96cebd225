"""Two clusters without a group both acknowledge writes after a promotion in a partition.

Promise: An acknowledged write survives.
Steps: two regions. Cut east off and promote it. Put document 2 on east, then on home, and reconnect.
Expected: home refuses its write, or that later write prevails. Actual: east's version replaces it.
Home must refuse fresh reads meanwhile, and its version must reach convoy-conflicts, or the script ends with a setup error.
--control reconnects before the writes.
"""
from _journal import IS_CONTROL, list_ids, promote_region

from common import Cluster, call_api, is_reconciled, is_writable, send_request, wait_until
from faults import run_fault_scenario


def check_two_leaders(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/orders/_doc/1", {"writer": "home"})
    wait_until(lambda: list_ids(east, "orders")[1] == ["1"], 30, "east follows")
    cluster.run_command("partition", "home", "east")
    promote_region(east)
    if IS_CONTROL:
        cluster.run_command("heal")
        wait_until(lambda: not is_writable(home) and is_reconciled(east), 60, "home follows")
    call_api(east, "PUT", "/orders/_doc/2", {"writer": "east"})
    status = send_request(home, "PUT", "/orders/_doc/2", {"writer": "home"})[0]
    if not IS_CONTROL and list_ids(home, "orders", "max_staleness=0")[0] == 200:
        raise RuntimeError("home answered a fresh read beside east")
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(east) and list_ids(east, "orders", "max_staleness=0")[0] == 200, 60, "east has merged the tail of home")
    writer = call_api(east, "GET", "/orders/_doc/2")["_source"]["writer"]
    is_replaced = status in (200, 201) and writer != "home"
    if is_replaced:
        wait_until(lambda: list_ids(east, "convoy-conflicts")[1], 30, "the replaced version is in convoy-conflicts")
    return is_replaced, f"the later write on home got {status}, and the document is from {writer}"


run_fault_scenario(check_two_leaders, 2, 1)
