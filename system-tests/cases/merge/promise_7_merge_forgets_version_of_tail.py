#!/usr/bin/env python3
"""A merge forgets the versions of a tail, so a redelivered record revives a deleted document.

Promise: an external version gets 409 unless it is above every `_version` that the id has had. "A deleted id keeps its version until the
index is deleted, so a redelivered record never revives a document" (documents.md).
Steps: cut home off. Home acknowledges the external version 50 of an id, and a put without a version (51). The successor deletes the id
without a version. Heal. Once reads are complete, send the version 50 again.
Expected: 409, and no document. Actual: 201, and every region has the document again.
--control leaves the put without a version out.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, read_sources, run_case, wait_for_leader, wait_for_merge

VERSIONED_PATH = "/orders/_doc/1?version=50&version_type=external"


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/other", {"status": "packed"})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", VERSIONED_PATH, {"status": "packed"})
    if not IS_CONTROL:
        call_api(home, "PUT", "/orders/_doc/1", {"status": "corrected"})
    leader = wait_for_leader(east, west)
    if send_request(leader, "DELETE", "/orders/_doc/1")[1].get("result") != "not_found":
        raise RuntimeError("the successor did not acknowledge the delete")
    cluster.run_command("heal")
    wait_for_merge(leader)
    if "1" in read_sources(leader, "orders"):
        return True, "the merge has kept the deleted document"
    status = send_request(leader, "PUT", VERSIONED_PATH, {"status": "packed"})[0]
    sources = [read_sources(port, "orders").get("1") for port in (home, east, west)]
    return sources != [None] * 3, f"the redelivered version 50 got {status}, and the regions have {sources}"


run_case(run_scenario)
