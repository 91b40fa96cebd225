"""Without a group, a write on a promoted follower voids the deletion of its index.

Promise: A deleted index does not return.
Steps: two regions. Cut east off, and delete the index on home (200). Promote east, write to the index there, and reconnect.
Expected: the document from before the deletion is gone. Actual: it is back in both regions.
Health must then report the index, or the script ends with a setup error.
--control does not write on east.
"""
from _journal import IS_CONTROL, list_ids, promote_region

from common import Cluster, call_api, is_reconciled, wait_until
from faults import run_fault_scenario


def check_deleted_index(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/orders/_doc/1", {"serial": 1})
    wait_until(lambda: list_ids(east, "orders")[1] == ["1"], 30, "east follows")
    cluster.run_command("partition", "home", "east")
    call_api(home, "DELETE", "/orders")
    promote_region(east)
    if not IS_CONTROL:
        call_api(east, "PUT", "/orders/_doc/2", {"serial": 2})
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(east) and list_ids(east, "orders")[0] in (200, 404), 60, "east has merged the changes of home")
    status, ids, _ = list_ids(east, "orders")
    reasons = [problem["reason"] for problem in call_api(east, "GET", "/_cluster/health").get("problems", []) if problem["check"] == "voided_deletion"]
    if ("1" in ids) != any("orders" in reason for reason in reasons):
        raise RuntimeError(f"the index has the ids {ids}, and health reports {reasons}")
    return "1" in ids, f"the read got {status} with ids {ids}, and health reports {reasons}"


run_fault_scenario(check_deleted_index, 2, 1)
