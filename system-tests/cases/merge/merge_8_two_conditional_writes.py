#!/usr/bin/env python3
"""Two conditional writes over the same version both succeed across an automatic failover.

Promise: at most one conditional write succeeds over each version.
Steps: store a document everywhere. Cut home off and replace the document there with if_seq_no and if_primary_term.
After the failover, send another write with the same condition to the new leader. Heal.
Expected: at most one write gets 200. Actual: both do, and the merge displaces the first.
--control sends the first write before the partition, so that the new leader has it.
"""
from _merge import IS_CONTROL, heal_and_merge, isolate_home, read_complete_hits, run_case, wait_for_new_leader

from common import call_api, send_request


def run_scenario(cluster, home, east, west):
    stored = call_api(home, "PUT", "/seats/_doc/1", {"owner": "nobody"})
    path = f"/seats/_doc/1?if_seq_no={stored['_seq_no']}&if_primary_term={stored['_primary_term']}&timeout=10s"
    statuses = []
    if IS_CONTROL:
        statuses.append(send_request(home, "PUT", path, {"owner": "first"})[0])
    for port in (east, west):
        read_complete_hits(port, "seats")
    isolate_home(cluster)
    if not IS_CONTROL:
        statuses.append(send_request(home, "PUT", path, {"owner": "first"})[0])
    leader, _ = wait_for_new_leader(east, west)
    statuses.append(send_request(leader, "PUT", path, {"owner": "second"})[0])
    heal_and_merge(cluster, leader)
    sources = [hit["_source"] for hit in read_complete_hits(leader, "seats")]
    displaced = [hit["_source"]["source"] for hit in read_complete_hits(leader, "convoy-conflicts")]
    return statuses == [200, 200], f"the conditional writes got {statuses}; stored {sources}; conflict entries {displaced}"


run_case(run_scenario)
