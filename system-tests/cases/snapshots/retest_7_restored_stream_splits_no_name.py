#!/usr/bin/env python3
"""After a restore of both parts of a split name, complete reads of that name lack the events of its recovered stream.

Promise: a read of a split name is incomplete (catalog.md), and only `partial` lets a restore end that (snapshots.md).
Steps: cut home off. It creates the stream `ev-a`. East is promoted, lacks the template, and so creates a plain index `ev-a`. Heal.
Take a snapshot of all indices, delete both parts, and restore them under their names.
Expected: a read of `ev-a` with max_staleness=0 gets 503, as before.
--control leaves out the deletion and the restore.
"""
from common import STREAM_TEMPLATE, Cluster, call_api, count_documents, write_events
from scenarios import IS_CONTROL, isolate_region, promote_region, read_sources, require_condition, run_case, wait_for_merge
from snapshots import register_repository, restore_target


def check_restored_read(cluster: Cluster, home: int, east: int) -> tuple[bool, str]:
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    require_condition(write_events(home, "ev-a", [1]), "home acknowledges the event")
    promote_region(east)
    call_api(east, "PUT", "/ev-a/_doc/later", {"serial": 2})
    cluster.run_command("heal")
    wait_for_merge(east)
    register_repository(cluster, "east")
    call_api(east, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")
    if not IS_CONTROL:
        [stream] = call_api(east, "GET", "/_data_stream/ev-a*")["data_streams"]
        call_api(east, "DELETE", f"/_data_stream/{stream['name']}")
        call_api(east, "DELETE", "/ev-a")
        restore_target(east, "backups", "nightly")
    require_condition(len(read_sources(east, "ev-a*")) == 2, "the two parts have both documents")
    status, count, freshness = count_documents(east, "ev-a", "max_staleness=0")
    return count == 1, f"a read of `ev-a` with max_staleness=0 got {status} with the count {count}: {freshness}"


run_case(check_restored_read, region_count=2)
