#!/usr/bin/env python3
"""_erasure reports nothing pending while the hidden index of a merge still holds a deleted document.

Promise: _erasure lists "the shards of one cluster that may still hold such a document" (compaction.md).
Steps: two leaders each create `orders`, and the indices are merged. Delete a document of the new leader, and 5 s later one of the former. Send
_forcemerge and _flush, and poll _erasure until it is not pending, as an erasure procedure would. Then ask again for 8 s, without any further write.
Expected: once _erasure is not pending, it stays so.
--control creates `orders` before the partition, so no index is hidden. This case depends on timing.
"""
import time

from scenarios import IS_CONTROL, promote_region, read_sources, require_condition, run_case, wait_for_merge

from common import Cluster, call_api, wait_until


def check_hidden_erasure(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    def get_report() -> dict:
        return call_api(east, "GET", "/orders/_erasure")

    def compact_until_erased() -> None:
        wait_until(lambda: call_api(east, "POST", "/orders/_forcemerge") and call_api(east, "POST", "/_flush") and not get_report()["pending"], 150, "_erasure is not pending")

    call_api(home, "PUT", "/orders/_doc/shared" if IS_CONTROL else "/other/_doc/shared", {"n": 0})
    wait_until(lambda: read_sources(east, "orders,other"), 30, "east follows")
    cluster.run_command("partition", "home", "east")
    for number in range(3):
        call_api(home, "PUT", f"/orders/_doc/home-{number}", {"n": number})
    promote_region(east)
    call_api(east, "PUT", "/orders/_doc/east", {"n": 9})
    cluster.run_command("heal")
    wait_for_merge(east)
    require_condition("home-0" in read_sources(east, "orders") and "home-0" in read_sources(home, "orders"), "the indices are merged")
    call_api(east, "DELETE", "/orders/_doc/east")
    time.sleep(5)
    call_api(east, "DELETE", "/orders/_doc/home-0")
    compact_until_erased()
    is_pending_again = wait_until(lambda: get_report()["pending"], 8) is not None
    return is_pending_again, f"_erasure was not pending, and without any further write it then listed {get_report()['shards']}"


run_case(check_hidden_erasure, region_count=2)
