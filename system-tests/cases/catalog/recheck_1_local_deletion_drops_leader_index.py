"""The deletion of a formerly local index also deletes the former leader's unrelated index of that name.

Promise: An acknowledged write that no user deleted survives a failover. The indices that a promoted follower had skipped are adopted.
Steps: east has a local index and a local stream, and home has its own of the same names. East is promoted during a partition. A user
deletes east's index and the first generation of east's stream. Home takes more writes, and returns.
Expected: all of home's documents. Actual: none, in either region.
--control deletes them before the promotion.
"""
from _local_indices import (
    IS_CONTROL,
    list_kept_markers,
    list_sources,
    merge_former_leader,
    promote_during_partition,
    put_documents,
    wait_for_count,
)

from common import STREAM_TEMPLATE, call_api, write_events
from faults import list_backing_indices, run_fault_scenario


def check_deletion(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["sync"]})
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    put_documents(home, "sync", [0], "home")
    wait_for_count(east, "sync", 1)
    put_documents(east, "audit", range(2), "east")
    write_events(east, "ev-a", range(2))
    call_api(east, "POST", "/ev-a/_rollover")
    expected_markers = put_documents(home, "audit", range(10, 15), "home")
    expected_serials = set(write_events(home, "ev-a", range(10, 15)))
    path = "/audit," + list_backing_indices(east, "ev-a")[0]
    if IS_CONTROL:
        call_api(east, "DELETE", path)
    promote_during_partition(cluster, "east")
    if not IS_CONTROL:
        call_api(east, "DELETE", path)
    expected_markers |= put_documents(home, "audit", range(15, 20), "home")
    expected_serials.update(write_events(home, "ev-a", range(15, 20)))
    merge_former_leader(cluster, east)
    call_api(east, "POST", "/_refresh")
    lost_markers = expected_markers - list_kept_markers(east, "audit")
    lost_serials = expected_serials - {source["serial"] for source in list_sources(east, "ev-a*")}
    return bool(lost_markers or lost_serials), (f"lost {len(lost_markers)} of home's {len(expected_markers)} documents "
                                                f"and {len(lost_serials)} of its {len(expected_serials)} events")


run_fault_scenario(check_deletion, 2, 1)
