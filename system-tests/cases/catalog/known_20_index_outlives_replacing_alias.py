"""An index that a successor's write keeps hides the alias that replaced it, and complete reads lack the alias's writes.

Promise: A complete read has every write that was acknowledged under its name.
Steps: cut home off. There, replace the index `items` by an alias, and write to it. Promote east, write to `items`, and heal.
Expected: a read with max_staleness=0 is refused, health names the alias, and plain gets work. Deleting the index ends that.
Actual: the read gets 200 without home's write, health is green, and a write with require_alias goes to the index.
--control leaves out east's write, so the deletion stands.
"""
from __future__ import annotations

import json

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, run_case, wait_for_merge


def check_hidden_alias(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/items/_doc/old", {"serial": 0})
    read_sources(east, "items")
    isolate_region(cluster, "home")
    call_api(home, "DELETE", "/items")
    call_api(home, "PUT", "/items-2", {"aliases": {"items": {}}})
    call_api(home, "PUT", "/items/_doc/tail", {"serial": 1})
    promote_region(east)
    if not IS_CONTROL:
        call_api(east, "PUT", "/items/_doc/successor", {"serial": 2})
    cluster.run_command("heal")
    wait_for_merge(east)
    if not IS_CONTROL:
        read_sources(east, "items,items-2")
        statuses = [send_request(east, "GET", "/items/_search?max_staleness=0")[0], send_request(east, "GET", "/items/_doc/successor")[0],
                    send_request(east, "PUT", "/items/_doc/later?require_alias=true", {"serial": 3})[0]]
        is_incomplete = call_api(east, "GET", "/items/_search")["_freshness"]["incomplete"]
        is_reported = "hides the alias" in json.dumps(call_api(east, "GET", "/_cluster/health"))
        if statuses != [503, 200, 404] or not is_incomplete or not is_reported:
            return True, f"a fresh search, a get and a write with require_alias got {statuses}; incomplete {is_incomplete}; health {is_reported}"
        call_api(east, "DELETE", "/items")
    ids = sorted(read_sources(east, "items"))
    return ids != ["tail"], f"the alias reads {ids}"


run_case(check_hidden_alias, region_count=2)
