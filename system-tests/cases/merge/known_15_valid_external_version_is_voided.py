#!/usr/bin/env python3
"""A merge voids an acknowledged put with a valid external version, after one automatic failover.

Promise: a document ends as if the operations of both leaders had run in origin order (tail-recovery.md), and outages alone lose no write.
Steps: a group stores a document without a version (_version 1). Cut home off. Home acknowledges a put with the external version 2.
The successor acknowledges one update of another field. Heal.
The same for a second id, which home deletes with the version 2.
Expected: home's put with the successor's field, and that field alone. Actual: both ids have their first document with that field.
Only the put has a conflict entry.
--control gives home's writes the version 100.
"""
from __future__ import annotations

from common import Cluster, call_api
from scenarios import IS_CONTROL, isolate_region, list_conflict_sources, read_sources, run_case, wait_for_leader, wait_for_merge


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    for document_id in ("put", "deleted"):
        call_api(home, "PUT", f"/orders/_doc/{document_id}", {"status": "packed"})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    parameters = f"version={100 if IS_CONTROL else 2}&version_type=external"
    call_api(home, "PUT", f"/orders/_doc/put?{parameters}", {"status": "delivered"})
    call_api(home, "DELETE", f"/orders/_doc/deleted?{parameters}")
    leader = wait_for_leader(east, west)
    for document_id in ("put", "deleted"):
        call_api(leader, "POST", f"/orders/_update/{document_id}", {"doc": {"note": "fragile"}})
    cluster.run_command("heal")
    wait_for_merge(leader)
    sources = [read_sources(port, "orders") for port in (home, east, west)]
    is_violated = sources != [{"put": {"status": "delivered", "note": "fragile"}, "deleted": {"note": "fragile"}}] * 3
    return is_violated, f"home has {sources[0]}; the conflict entries have {list_conflict_sources(leader)}"


run_case(run_scenario)
