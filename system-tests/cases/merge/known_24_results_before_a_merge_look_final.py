"""Before a merge, a delete answers 404 and an update 200 as if those results were final, and the merge leaves a fragment without a report.

Promise: an answer that may lack a former leader's writes says so.
Steps: cut home off. Home stores `tail` and deletes `shared`. Its successor deletes `tail`, and updates one field of `shared`. Heal.
Expected: both results have `_incomplete`, and `convoy-conflicts` names `shared` without any deleted value. Later results have no such field.
Actual: nothing tells that the 404 has removed a document, or that `shared` has lost its other field.
--control leaves out home's writes, so there is no conflict entry.
"""
from __future__ import annotations

from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, isolate_region, list_conflict_sources, read_sources, run_case, wait_for_leader, wait_for_merge


def run_scenario(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"customer": "Berg", "status": "open"})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    if not IS_CONTROL:
        call_api(home, "PUT", "/orders/_doc/tail", {"status": "open"})
        call_api(home, "DELETE", "/orders/_doc/shared")
    leader = wait_for_leader(east, west)
    results = [send_request(leader, "DELETE", "/orders/_doc/tail")[1],
               call_api(leader, "POST", "/orders/_bulk", '{"update": {"_id": "shared"}}\n{"doc": {"status": "paid"}}\n')["items"][0]["update"]]
    cluster.run_command("heal")
    wait_for_merge(leader)
    sources = read_sources(leader, "orders")
    results.append(send_request(leader, "DELETE", "/orders/_doc/tail")[1])
    flags = [result.get("_incomplete", False) for result in results]
    entries = list_conflict_sources(leader)
    return (flags != [True, True, False] or len(entries) != (0 if IS_CONTROL else 1) or "Berg" in str(entries),
            f"the results have _incomplete {flags}; the documents are {sources}, and the conflict entries {entries}")


run_case(run_scenario)
