#!/usr/bin/env python3
"""A create after a delete gets 409 from a merged duplicate that is then removed, and the stream has no event.

Promises: a 409 means that the event is stored; a create after a delete succeeds.
Steps: home stores events in its tail. They are replayed on the new leader, and deleted there. While home returns, each id is
created once more, with another source.
Expected: every id that got 201 or 409 has an event. Actual: those sent between the proof and the duplicate removal have none.
--control sends the creates after the merge.
"""
import collections
import json
import time
from concurrent.futures import ThreadPoolExecutor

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

from common import STREAM_TEMPLATE, call_api, is_reconciled, wait_until, write_events

EVENT_COUNT = 900
CREATE_INTERVAL_SECONDS = 0.03


def run_scenario(cluster, home, east, west):
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    call_api(home, "PUT", "/_data_stream/ev-a")
    for port in (east, west):
        wait_until(lambda port=port: call_api(port, "GET", "/_data_stream")["data_streams"], 30, "the stream is followed")
    serials = list(range(EVENT_COUNT))
    isolate_home(cluster)
    require_condition(write_events(home, "ev-a", serials, use_ids=True) == serials, "home stores the events")
    leader, _ = wait_for_new_leader(east, west)
    require_condition(write_events(leader, "ev-a", serials, use_ids=True) == serials, "the leader stores the replays")
    generation = call_api(leader, "GET", "/_data_stream/ev-a")["data_streams"][0]["indices"][-1]["index_name"]
    deletes = "".join(json.dumps({"delete": {"_id": f"c{serial}"}}) + "\n" for serial in serials)
    items = call_api(leader, "POST", f"/{generation}/_bulk", deletes)["items"]
    require_condition(all(item["delete"]["status"] == 200 for item in items), "the leader deletes the events")
    with ThreadPoolExecutor(64) as executor:
        merge = executor.submit(heal_and_merge, cluster, leader)
        if IS_CONTROL:
            merge.result()
        creates = {}
        for serial in serials:
            creates[f"c{serial}"] = executor.submit(create_event, leader, "ev-a", f"c{serial}", serial, note="corrected")
            time.sleep(CREATE_INTERVAL_SECONDS)
            if merge.done() and serial >= 50:
                break
        merge.result()
    statuses = {event_id: create.result()[0]["status"] for event_id, create in creates.items()}
    wait_until(lambda: is_reconciled(leader), 60, "the leader has merged every tail")
    stored = {hit["_id"] for hit in read_complete_hits(leader, "ev-a") if hit["_source"].get("note") == "corrected"}
    missing = collections.Counter(status for event_id, status in statuses.items() if status in (201, 409) and event_id not in stored)
    return bool(missing), f"the creates got {dict(collections.Counter(statuses.values()))}; without an event, by status: {dict(missing)}"


run_case(run_scenario)
