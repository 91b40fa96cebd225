#!/usr/bin/env python3
"""Two leaders map a new field with different types, and the former leader's document is missing after the merge.

Promise: a read with a write's token includes that write.
Steps: without a group, cut home off. Home stores a text in a new field, and east is promoted and stores a number in it. Heal.
Expected: both regions find home's document by another field and by its token. The bug left it only in convoy-conflicts.
--control stores a text on east too.
"""
from urllib.parse import quote

from _merge import IS_CONTROL, read_complete_hits, run_case, search_hits
from _two_tails import promote_region

from common import call_api, is_reconciled, wait_until


def run_scenario(cluster, home, east):
    for port in (home, east):
        call_api(port, "DELETE", "/_failover/group")
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 0})
    read_complete_hits(east, "orders")
    cluster.run_command("partition", "home", "east")
    token = call_api(home, "PUT", "/orders/_doc/home", {"n": 1, "weight": "heavy"})["_checkpoint"]
    promote_region(east)
    call_api(east, "PUT", "/orders/_doc/east", {"n": 2, "weight": "light" if IS_CONTROL else 5})
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(east), 80, "east has merged the tail")
    sources = []
    for port in (home, east):
        read_complete_hits(port, "orders")
        sources.append([hit["_source"] for hit in search_hits(port, "orders", f"q=n:1&min_checkpoint={quote(token)}")[1]])
    return sources != [[{"n": 1, "weight": "heavy"}]] * 2, f"home and east find {sources}"


run_case(run_scenario, region_count=2)
