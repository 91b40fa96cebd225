#!/usr/bin/env python3
"""A follower answers for a restored index from empty copies, and reports them as fresh and complete.

Promise: one catalog change publishes a whole index (undelete.md), and a read has every write that was acknowledged before its reported
staleness and its max_staleness (search.md).
Steps: write 200 documents, and wait 10 s. Delete the index, and undelete it. Meanwhile count it on east with max_staleness=10s. No fault is injected.
Expected: each count that succeeds is 200.
Actual: until east has imported the shards, it counts 0 or one shard's documents, with status 200 and a staleness below 10 s.
--control counts on the leader.
"""
import sys
import time

from common import Cluster, call_api, count_documents, is_writable, log_message, run_scenario, wait_until, write_events

DOCUMENT_COUNT = 200


def count_during_undelete(cluster: Cluster) -> tuple[bool, str]:
    home = cluster.get_port("home")
    reader = home if "--control" in sys.argv else cluster.get_port("east")
    wait_until(lambda: is_writable(home), 60, "home is writable")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 2}})
    if len(write_events(home, "orders", range(DOCUMENT_COUNT))) != DOCUMENT_COUNT:
        raise RuntimeError("a write has failed")
    wait_until(lambda: count_documents(reader, "orders", "max_staleness=0")[1] == DOCUMENT_COUNT, 60, "the reader has the documents")
    time.sleep(10)
    call_api(home, "DELETE", "/orders")
    wait_until(lambda: count_documents(reader, "orders")[0] == 404, 60, "the reader has the deletion")
    call_api(home, "POST", "/_snapshot/deleted/orders/_restore")
    wrong_answers, deadline = [], time.monotonic() + 90
    while (answer := count_documents(reader, "orders", "max_staleness=10s"))[:2] != (200, DOCUMENT_COUNT):
        if answer[0] == 200:
            wrong_answers.append(answer)
        if time.monotonic() > deadline:
            raise RuntimeError(f"the restore has not finished: {answer}")
        time.sleep(0.02)
    log_message("wrong answers:", wrong_answers[:1], wrong_answers[-1:])
    return bool(wrong_answers), f"{len(wrong_answers)} counts with status 200 were below {DOCUMENT_COUNT}"


run_scenario(count_during_undelete, region_count=3, node_count=1)
