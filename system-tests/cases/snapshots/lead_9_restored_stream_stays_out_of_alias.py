#!/usr/bin/env python3
"""An undeleted stream stays out of its alias if one of its earlier generations was restored, and the alias's writes go to that copy.

Promise: a restore joins the aliases that its source had, "except those that have another copy of it" (snapshots.md).
Steps: ev-a is the write index of the alias `events`, and has three generations of 10 events. Take a snapshot. Delete the first generation, and
restore it as ev-old. Delete ev-a, and restore it from the snapshot.
Expected: the alias has the events of all three generations, and its writes go to ev-a; or the restore is refused.
--control does not restore the first generation.
"""
from common import STREAM_TEMPLATE, Cluster, call_api, send_request, write_events
from scenarios import IS_CONTROL, read_complete_hits, require_condition, run_case
from snapshots import register_repository, restore_target


def check_alias_members(cluster: Cluster, home: int) -> tuple[bool, str]:
    register_repository(cluster, "home")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    call_api(home, "PUT", "/_data_stream/ev-a")
    call_api(home, "POST", "/_aliases", {"actions": [{"add": {"index": "ev-a", "alias": "events", "is_write_index": True}}]})
    generations = []
    for start in (0, 10, 20):
        require_condition(len(write_events(home, "events", range(start, start + 10))) == 10, "the alias takes writes")
        generations.append(call_api(home, "POST", "/ev-a/_rollover")["old_index"])
    call_api(home, "PUT", "/_snapshot/backups/first?wait_for_completion=true")
    call_api(home, "DELETE", f"/{generations[0]}")
    if not IS_CONTROL:
        restore_target(home, "deleted", generations[0], "ev-old")
    call_api(home, "DELETE", "/_data_stream/ev-a")
    status = send_request(home, "POST", "/_snapshot/backups/first/_restore?wait_for_completion=true", {"indices": "ev-a"}, timeout=70)[0]
    serials = {hit["_source"]["serial"] for hit in read_complete_hits(home, "events")}
    write_status, response = send_request(home, "POST", "/events/_doc", {"@timestamp": 1799020800000})
    return (status == 200 and (len(serials) != 30 or "ev-a" not in response.get("_index", "")),
            f"the restore got {status}; the alias has {len(serials)} of 30 events; a write to it got {write_status} in {response.get('_index')}")


run_case(check_alias_members, region_count=1)
