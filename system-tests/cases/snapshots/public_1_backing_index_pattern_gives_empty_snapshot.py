#!/usr/bin/env python3
"""A snapshot of the pattern `.ds-ev-*` is SUCCESS and holds nothing, although a search of that pattern has every event.

Promise: a SUCCESS snapshot has every write to its indices (snapshots.md), and input that would be ignored gets 400 (api.md).
Steps: write 10 events. Take a snapshot of `.ds-ev-*`. Purge the stream, and restore the snapshot.
Expected: 10 events, or a refused snapshot.
--control uses the pattern `ev-*`.
"""
from common import STREAM_TEMPLATE, Cluster, call_api, count_documents, send_request, write_events
from scenarios import IS_CONTROL, require_condition, run_case
from snapshots import register_repository

PATTERN = "ev-*" if IS_CONTROL else ".ds-ev-*"


def check_snapshot_pattern(cluster: Cluster, home: int) -> tuple[bool, str]:
    register_repository(cluster, "home")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    write_events(home, "ev-a", range(10))
    require_condition(count_documents(home, PATTERN, "max_staleness=0")[1] == 10, "a search of the pattern has every event")
    snapshot = send_request(home, "PUT", "/_snapshot/backups/first?wait_for_completion=true", {"indices": PATTERN}, timeout=70)[1].get("snapshot", {})
    call_api(home, "DELETE", "/_data_stream/ev-a?purge=true")
    status = send_request(home, "POST", "/_snapshot/backups/first/_restore?wait_for_completion=true", timeout=70)[0]
    count = count_documents(home, "ev-*", "max_staleness=0")[1]
    return (snapshot.get("state") == "SUCCESS" and count != 10,
            f"the snapshot is {snapshot.get('state')} with the indices {snapshot.get('indices')}; its restore got {status} and gave {count} of 10 events")


run_case(check_snapshot_pattern, region_count=1)
