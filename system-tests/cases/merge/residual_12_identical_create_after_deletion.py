#!/usr/bin/env python3
"""A create that repeats an event whose deletion is in the former leader's tail gets 409, and the event stays deleted.

Promise: a create after a delete succeeds, and a 409 means that the event is stored.
Steps: store two events in every region and cut home off. Home deletes the first and updates the second. Send both creates again to the new
leader, and heal.
Expected: the first event is stored again, and the second keeps its update.
--control leaves the deletion out.
"""
from _merge import IS_CONTROL, create_event, heal_and_merge, isolate_home, read_complete_hits, require_condition, run_case, wait_for_new_leader

from common import STREAM_TEMPLATE, call_api


def run_scenario(cluster, home, east, west):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    index = create_event(home, "ev-a", "deleted", 0, n=1)[0]["_index"]
    create_event(home, "ev-a", "updated", 0, n=1)
    for port in (east, west):
        require_condition(len(read_complete_hits(port, "ev-a")) == 2, "the followers hold the events")
    isolate_home(cluster)
    if not IS_CONTROL:
        call_api(home, "DELETE", f"/{index}/_doc/deleted")
    call_api(home, "POST", f"/{index}/_update/updated", {"doc": {"n": 2}})
    leader, _ = wait_for_new_leader(east, west)
    statuses = [create_event(leader, "ev-a", event_id, 0, n=1)[0]["status"] for event_id in ("deleted", "updated")]
    require_condition(statuses == [409, 409], f"the new leader answers both replays at once, not with {statuses}")
    heal_and_merge(cluster, leader)
    events = [sorted((hit["_id"], hit["_source"]["n"]) for hit in read_complete_hits(port, "ev-a")) for port in (home, east, west)]
    return events != [[("deleted", 1), ("updated", 2)]] * 3, f"the events in home, east and west are {events}"


run_case(run_scenario)
