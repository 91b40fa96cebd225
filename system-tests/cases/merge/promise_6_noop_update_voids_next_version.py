#!/usr/bin/env python3
"""A merge counts a noop update as a new version, so it voids the acknowledged write with the next external version.

Promise: an update that answers `noop` keeps `_version` (documents.md), and in a merge the higher version wins. Outages alone lose no write.
Steps: every region has the external version 4 of three ids, and a noop update of `tail`. Cut home off. Home acknowledges the version 5 of `tail`,
and noop updates of `later` and `next`. The successor acknowledges the version 5 of `later`. Heal, and then send the version 5 of `next`.
Expected: all three have the source of the version 5. Actual: all keep that of the version 4, and there is no conflict entry.
--control leaves the updates out.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, list_conflict_sources, read_sources, run_case, wait_for_leader, wait_for_merge

DOCUMENT_IDS = ("tail", "later", "next")
NEW_SOURCE = {"status": "delivered"}


def send_noop_update(port: int, document_id: str) -> None:
    if not IS_CONTROL:
        response = call_api(port, "POST", f"/orders/_update/{document_id}", {"doc": {"status": "packed"}})
        if (response["result"], response["_version"]) != ("noop", 4):
            raise RuntimeError(f"the update of {document_id} was no noop: {response}")


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    for document_id in DOCUMENT_IDS:
        call_api(home, "PUT", f"/orders/_doc/{document_id}?version=4&version_type=external", {"status": "packed"})
    send_noop_update(home, "tail")
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders/_doc/tail?version=5&version_type=external", NEW_SOURCE)
    for document_id in ("later", "next"):
        send_noop_update(home, document_id)
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/later?version=5&version_type=external", NEW_SOURCE)
    cluster.run_command("heal")
    wait_for_merge(leader)
    status = send_request(leader, "PUT", "/orders/_doc/next?version=5&version_type=external", NEW_SOURCE)[0]
    sources = [read_sources(port, "orders") for port in (home, east, west)]
    return sources != [dict.fromkeys(DOCUMENT_IDS, NEW_SOURCE)] * 3, (
        f"home has {sources[0]}; the version 5 of `next` got {status}; the conflict entries have {list_conflict_sources(leader)}")


run_case(run_scenario)
