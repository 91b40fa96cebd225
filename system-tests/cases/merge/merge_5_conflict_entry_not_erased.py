#!/usr/bin/env python3
"""The source of a deleted event stays readable in convoy-conflicts.

Promise: deleting a document deletes its conflict entries.
Steps: cut home off. There, roll the stream over, create event X and roll over ten more times. After the failover,
replay X on the new leader with the same @timestamp and another attempt number. Heal: the earlier copy goes to
convoy-conflicts. Delete X from the stream with _delete_by_query, and wait 40 s.
Expected: no entry of X is left. Actual: the entry keeps the source.
--control leaves out the ten rollovers, so that both copies are within one retry window.
"""
from _merge import (
    IS_CONTROL,
    create_event,
    heal_and_merge,
    isolate_home,
    read_complete_hits,
    require_condition,
    run_case,
    wait_for_new_leader,
)

from common import STREAM_TEMPLATE, call_api, log_message, wait_until

STREAM = "ev-scans"


def run_scenario(cluster, home, east, west):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    create_event(home, STREAM, "seed", 0)
    for port in (east, west):
        read_complete_hits(port, STREAM)
    isolate_home(cluster)
    call_api(home, "POST", f"/{STREAM}/_rollover")
    require_condition(create_event(home, STREAM, "X", 1, note="personal data", serial=1)[0]["status"] == 201,
                      "home answers 201 within its lease")
    for _ in range(0 if IS_CONTROL else 10):
        call_api(home, "POST", f"/{STREAM}/_rollover")
    leader, _ = wait_for_new_leader(east, west)
    log_message("replay:", create_event(leader, STREAM, "X", 1, note="personal data", serial=2)[0])
    heal_and_merge(cluster, leader)

    def list_sources():
        return [hit["_source"]["source"] for hit in read_complete_hits(leader, "convoy-conflicts")
                if hit["_source"]["id"] == "X"]

    log_message("conflict entries before the deletion:", list_sources())
    response = call_api(leader, "POST", f"/{STREAM}/_delete_by_query", {"query": {"ids": {"values": ["X"]}}})
    require_condition(response["deleted"] == 1, "_delete_by_query deletes one event")
    wait_until(lambda: not list_sources(), 40)
    sources = list_sources()
    return bool(sources), f"after the deletion of X, convoy-conflicts holds {sources}"


run_case(run_scenario)
