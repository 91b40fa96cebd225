#!/usr/bin/env python3
"""A delete on the new leader has no effect if the document's index exists only on the former leader.

Promise: a merged document is as if both clusters' operations ran in origin order, 404 deletes included.
Steps: cut home off, and write a document to a new index there. After the failover, delete it on the new leader. Heal.
Expected: the document is absent after the merge, or the delete gets a retryable error.
Actual: the delete gets 404, and the document appears after the merge.
--control creates the index before the partition. The delete gets 404 too, and takes effect.
"""
from _merge import IS_CONTROL, heal_and_merge, isolate_home, read_complete_hits, run_case, wait_for_new_leader

from common import call_api, log_message, send_request


def run_scenario(cluster, home, east, west):
    if IS_CONTROL:
        call_api(home, "PUT", "/orders/_doc/seed", {"serial": 0})
    for port in (east, west):
        read_complete_hits(port, "orders")
    isolate_home(cluster)
    call_api(home, "PUT", "/orders/_doc/X", {"serial": 1})
    leader, _ = wait_for_new_leader(east, west)
    status, response = send_request(leader, "DELETE", "/orders/_doc/X?timeout=10s")
    log_message("delete:", status, response)
    heal_and_merge(cluster, leader)
    ids = sorted(hit["_id"] for hit in read_complete_hits(leader, "orders"))
    return status in (200, 404) and "X" in ids, f"the delete of X got {status}; after the merge the index holds {ids}"


run_case(run_scenario)
