"""If one leader moves is_write_index to a member that the other removes, every write to the alias gets 400 after the merge.

Promise: A merge needs no operator.
Steps: orders-1 is the write index of orders, and orders-2 another member. Cut home off, and move the flag to orders-2 there.
Promote east, remove orders-2 from the alias, and heal.
Expected: orders-1 keeps the writes. Actual: it has is_write_index false, and writes get 400 "no write index is defined".
--control leaves out the removal.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge

MEMBERS = ("orders-1", "orders-2")


def set_write_index(port: int, index: str) -> None:
    call_api(port, "POST", "/_aliases", {"actions": [
        {"add": {"index": member, "alias": "orders", "is_write_index": member == index}} for member in MEMBERS]})


def check_write(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    for member in MEMBERS:
        call_api(home, "PUT", f"/{member}")
    set_write_index(home, "orders-1")
    read_sources(east, "orders")
    isolate_region(cluster, "home")
    set_write_index(home, "orders-2")
    promote_region(east)
    if not IS_CONTROL:
        call_api(east, "DELETE", "/orders-2/_alias/orders")
    cluster.run_command("heal")
    wait_for_merge(east)
    status, response = send_request(east, "POST", "/orders/_doc", {"serial": 1})
    return response.get("_index") != MEMBERS[IS_CONTROL], f"a write got {status} from {response.get('_index')}"


run_case(check_write, region_count=2)
