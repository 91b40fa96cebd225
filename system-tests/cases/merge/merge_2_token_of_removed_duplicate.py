#!/usr/bin/env python3
"""A min_checkpoint read with the token of a deduplicated event answers 200 without the event.

Promise: a min_checkpoint read holds the token's write in any region and epoch, or gets 503.
Steps: cut home off, and create event X there (token T). After the failover, pause following of the new write index
on the remaining follower, and replay X on the new leader (201). Heal. The leader removes the copy in generation 1,
since home holds the later copy. Search the follower with min_checkpoint=T.
Expected: X, or 503. Actual: 200 without X. The pause stands for any lag of that one shard.
--control leaves the pause out.
"""
import time

from _merge import (
    IS_CONTROL,
    create_event,
    isolate_home,
    list_generations,
    read_complete_hits,
    require_condition,
    run_case,
    search_hits,
    wait_for_new_leader,
)

from common import STREAM_TEMPLATE, call_api, is_reconciled, log_message, wait_until

STREAM = "ev-scans"


def run_scenario(cluster, home, east, west):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    create_event(home, STREAM, "seed", 0)
    for port in (east, west):
        read_complete_hits(port, STREAM)
    isolate_home(cluster)
    item, token = create_event(home, STREAM, "X", 1)
    require_condition(item["status"] == 201, "home answers 201 within its lease")
    leader, follower = wait_for_new_leader(east, west)
    wait_until(lambda: search_hits(follower, STREAM, "max_staleness=0&allow_incomplete=true")[0] == 200, 30,
               "the follower follows the new leader")
    if not IS_CONTROL:
        call_api(follower, "POST", f"/{list_generations(leader, STREAM)[-1]}/_ccr/pause_follow")
        time.sleep(1)
    log_message("replay:", create_event(leader, STREAM, "X", 1)[0])
    cluster.run_command("heal")
    # A leader may postpone the removal until every follower holds the later copy, so a timeout is no error.
    wait_until(lambda: is_reconciled(leader), 45)
    deadline = time.monotonic() + 8
    while True:
        status, hits = search_hits(follower, STREAM, f"min_checkpoint={token}")
        ids = sorted(hit["_id"] for hit in hits)
        is_violated = status == 200 and "X" not in ids
        if is_violated or time.monotonic() > deadline:
            return is_violated, f"the follower answered the token of X with status {status} and ids {ids}"
        time.sleep(0.2)


run_case(run_scenario)
