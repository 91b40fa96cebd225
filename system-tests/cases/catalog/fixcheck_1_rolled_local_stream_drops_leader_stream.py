#!/usr/bin/env python3
"""The deletion of a formerly local stream deletes the former leader's stream of that name, once no local generation is left.

Promise: If a deleted stream had been local, the streams of that name from before its epoch stay.
Steps: east has a local stream, and then follows `ev-*`. Home creates its own stream of that name during a
partition. East is promoted. A user rolls east's stream over, deletes its first generation, and then deletes the stream. Home returns.
Expected: home's events. Actual: none.
--control keeps the first generation until the stream is deleted. With --partial-catalog, east also skips an unrelated index.
"""
import sys

from _local_indices import IS_CONTROL, list_sources, merge_former_leader, promote_during_partition, put_documents, wait_for_count

from common import STREAM_TEMPLATE, call_api, write_events
from faults import list_backing_indices, run_fault_scenario


def check_deletion(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["sync"]})
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    put_documents(home, "sync", [0], "home")
    wait_for_count(east, "sync", 1)
    write_events(east, "ev-a", range(2))
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["sync", "ev-*"]})
    if "--partial-catalog" in sys.argv:
        put_documents(home, "skipped", [0], "home")
    write_events(home, "ev-sync", range(3))
    wait_for_count(east, "ev-sync", 3)
    promote_during_partition(cluster, "east")
    expected_serials = set(write_events(home, "ev-a", range(10, 15)))
    if not expected_serials:
        raise RuntimeError("home acknowledged no event during the partition")
    call_api(east, "POST", "/ev-a/_rollover")
    if not IS_CONTROL:
        call_api(east, "DELETE", "/" + list_backing_indices(east, "ev-a")[0])
    call_api(east, "DELETE", "/_data_stream/ev-a")
    merge_former_leader(cluster, east)
    call_api(east, "POST", "/_refresh")
    lost_serials = expected_serials - {source["serial"] for source in list_sources(east, "ev-a*")}
    return bool(lost_serials), f"lost {len(lost_serials)} of home's {len(expected_serials)} events"


run_fault_scenario(check_deletion, 2, 1)
