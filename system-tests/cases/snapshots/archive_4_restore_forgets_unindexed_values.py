#!/usr/bin/env python3
"""A restored index answers as complete the searches that miss a value which a merge could not index.

Promise: a search that can read such a field is incomplete until accept_loss (tail-recovery.md).
Steps: home is cut off, and acknowledges a text in a new field. The successor stores a number in that field. Heal. Delete the index,
and undelete it. Search for the documents that have the field, with max_staleness=0.
Expected: the search finds both documents, or is refused.
Actual: it gets 200 without home's document.
--control leaves out the deletion and the restore.
"""
from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, isolate_region, read_sources, require_condition, run_case, wait_for_leader, wait_for_merge
from snapshots import restore_target


def search_ids(port: int) -> tuple[int, list[str]]:
    status, response = send_request(port, "POST", "/orders/_search?max_staleness=0", {"query": {"exists": {"field": "weight"}}})
    return status, sorted(hit["_id"] for hit in response.get("hits", {}).get("hits", []))


def list_health_checks(port: int) -> list[str]:
    return [problem["check"] for problem in call_api(port, "GET", "/_cluster/health").get("problems", [])]


def check_restored_search(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders/_doc/shared", {"n": 0})
    for port in (east, west):
        read_sources(port, "orders")
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders/_doc/tail", {"weight": "heavy"})
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/later", {"weight": 5})
    cluster.run_command("heal")
    wait_for_merge(leader)
    wait_until(lambda: "unindexed_values" in list_health_checks(leader), 60, "health reports the field")
    require_condition(search_ids(leader)[0] == 503, "the search of the merged index is refused")
    if not IS_CONTROL:
        call_api(leader, "DELETE", "/orders")
        wait_until(lambda: call_api(leader, "GET", "/_snapshot/deleted/orders")["snapshots"][0]["state"] != "IN_PROGRESS", 90, "the snapshot has ended")
        restore_target(leader, "deleted", "orders", partial=True)
    require_condition("tail" in read_sources(leader, "orders"), "the index has home's document")
    status, ids = search_ids(leader)
    return status == 200 and "tail" not in ids, f"the search got {status} with {ids}; health has {list_health_checks(leader)}"


run_case(check_restored_search)
