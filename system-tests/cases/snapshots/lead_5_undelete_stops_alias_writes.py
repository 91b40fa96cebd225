#!/usr/bin/env python3
"""Restoring a deleted generation under another name makes every write to its stream's alias fail with 400.

Promise: an alias write goes to its only member (api.md); a restore overwrites nothing and affects no existing stream (snapshots.md).
Steps: the stream ev-a is the only member of the alias `events`. Its first generation is deleted, and restored as ev-old with the defaults.
Expected: writes to the alias still reach ev-a, or the restore is refused.
--control sets include_aliases to false.
"""
import json

from common import STREAM_TEMPLATE, Cluster, call_api, send_request, write_events
from scenarios import IS_CONTROL, require_condition, run_case


def check_alias_writes(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    call_api(home, "PUT", "/_data_stream/ev-a")
    call_api(home, "POST", "/_aliases", {"actions": [{"add": {"index": "ev-a", "alias": "events"}}]})
    require_condition(len(write_events(home, "events", range(10))) == 10, "the alias takes writes")
    generation = call_api(home, "POST", "/ev-a/_rollover")["old_index"]
    call_api(home, "DELETE", f"/{generation}")
    options = {"rename_pattern": ".+", "rename_replacement": "ev-old", **({"include_aliases": False} if IS_CONTROL else {})}
    restore_status = send_request(home, "POST", f"/_snapshot/deleted/{generation}/_restore?wait_for_completion=true", options, timeout=70)[0]
    status, response = send_request(home, "POST", "/events/_doc", json.dumps({"@timestamp": 1799020800000}))
    return status != 201, f"the restore got {restore_status}; a write to the alias got {status} {response.get('error', {}).get('reason', '')[:120]}"


run_case(check_alias_writes, region_count=1)
