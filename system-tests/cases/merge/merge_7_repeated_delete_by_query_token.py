#!/usr/bin/env python3
"""The token of a repeated _delete_by_query does not cover the earlier deletions after a failover.

Promise: the token of a repeated request covers the earlier deletions, also in another epoch, whatever
`incomplete` says, and after accept_loss.
Steps: store five documents everywhere. Cut home off and send it the same _delete_by_query twice; the second deletes
nothing. After the failover, search the follower with the second token: with allow_incomplete=true, and then without
any other parameter after accept_loss.
Expected: 503, or no document. Actual: 200 with all five documents.
--control reads with the token of the first request.
"""
from _merge import IS_CONTROL, isolate_home, read_complete_hits, require_condition, run_case, search_hits, wait_for_new_leader

from common import call_api, wait_until


def run_scenario(cluster, home, east, west):
    call_api(home, "POST", "/orders/_bulk", '{"index":{}}\n{"customer":7}\n' * 5)
    for port in (east, west):
        read_complete_hits(port, "orders")
    isolate_home(cluster)
    responses = [call_api(home, "POST", "/orders/_delete_by_query", {"query": {"term": {"customer": 7}}}) for _ in range(2)]
    require_condition([response["deleted"] for response in responses] == [5, 0], "the requests delete 5 and 0 documents")
    token = responses[0 if IS_CONTROL else 1]["_checkpoint"]
    leader, follower = wait_for_new_leader(east, west)
    wait_until(lambda: search_hits(follower, "orders", "max_staleness=0&allow_incomplete=true")[0] == 200, 30,
               "the follower follows the new leader")
    results = {"with allow_incomplete": search_hits(follower, "orders", f"min_checkpoint={token}&allow_incomplete=true")}
    call_api(leader, "POST", "/_failover/accept_loss")
    read_complete_hits(follower, "orders")
    results["after accept_loss"] = search_hits(follower, "orders", f"min_checkpoint={token}")
    return (any(status == 200 and hits for status, hits in results.values()),
            "; ".join(f"{label}: status {status}, {len(hits)} deleted documents" for label, (status, hits) in results.items()))


run_case(run_scenario)
