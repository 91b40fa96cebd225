#!/usr/bin/env python3
"""A restore of one generation under its stream's name keeps the later full restore out of the alias, without an error.

Promise: an alias with only some generations of a restore refuses it (snapshots.md).
Expected: the full restore is refused, or the alias reads both events.
--control gives the partial restore another name.
"""
from scenarios import IS_CONTROL, run_case
from snapshots import register_repository, restore_target

from common import Cluster, call_api, send_request


def check_alias(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/_index_template/freight", {"index_patterns": ["freight*"], "data_stream": {}})
    call_api(home, "POST", "/freight/_doc", {"@timestamp": "2027-01-04T12:00:00Z"})
    newest_index = call_api(home, "POST", "/freight/_rollover")["new_index"]
    call_api(home, "POST", "/freight/_doc", {"@timestamp": "2027-01-05T12:00:00Z"})
    call_api(home, "POST", "/_aliases", {"actions": [{"add": {"index": "freight", "alias": "all"}}]})
    register_repository(cluster, "home")
    call_api(home, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")
    call_api(home, "DELETE", "/_data_stream/freight")
    restore_target(home, "backups", "nightly", "freight-recent" if IS_CONTROL else None, indices=newest_index)
    status = send_request(home, "POST", "/_snapshot/backups/nightly/_restore?wait_for_completion=true",
                          {"rename_pattern": ".+", "rename_replacement": "freight-full"}, timeout=60)[0]
    count = call_api(home, "GET", "/all/_count?max_staleness=0")["count"]
    return status == 200 and count != 2, f"the full restore got {status}, and the alias reads {count} of 2 events"


run_case(check_alias, region_count=1)
