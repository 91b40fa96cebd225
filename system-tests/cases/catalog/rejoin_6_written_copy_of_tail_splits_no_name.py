"""Complete reads of a name lack the tail's write to an index that was restored under that name from another.

Promise: A read of a split name is incomplete.
Steps: delete `orders`, and cut home off. Home restores it as `archive`, and acknowledges a document there. Promote east, whose first write
creates `archive`. Heal.
Expected: a search of `archive` with max_staleness=0 gets 503. Actual: it gets 200 without that document.
--control leaves out home's write, and the search must then get 200.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge
from snapshots import restore_target


def check_completeness(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/restored", {"serial": 0})
    call_api(home, "DELETE", "/orders")
    wait_until(lambda: call_api(home, "GET", "/_snapshot/deleted/orders")["snapshots"][0]["state"] == "SUCCESS", 60, "the snapshot is stored")
    read_sources(east, "*")
    isolate_region(cluster, "home")
    restore_target(home, "deleted", "orders", "archive")
    if not IS_CONTROL:
        call_api(home, "PUT", "/archive/_doc/tail", {"serial": 1})
    promote_region(east)
    call_api(east, "PUT", "/archive/_doc/later", {"serial": 2})
    cluster.run_command("heal")
    wait_for_merge(east)
    ids = sorted(read_sources(east, "archive*"))
    status = send_request(east, "GET", "/archive/_search?max_staleness=0")[0]
    return status != (200 if IS_CONTROL else 503), f"a search of archive got {status}, and one of archive* has {ids}"


run_case(check_completeness, region_count=2)
