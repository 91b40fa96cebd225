"""The deletion of one backing index also deletes a generation of a follower's local stream that has the same name.

Promise: Indices that only another cluster has are adopted.
Steps: east follows only `sync`. Home and east each create the stream `ev-a`, and east is promoted during a partition.
Home and west are promoted in turn, and home deletes its first generation. Then east returns.
Expected: east's event stays. Actual: no region has it.
--control leaves out the deletion.
"""
from _local_indices import IS_CONTROL, merge_former_leader, promote_region, put_documents, wait_for_count
from _three_regions import follow_without_group, isolate_region

from common import STREAM_TEMPLATE, call_api, count_documents, send_request, wait_until, write_events
from faults import list_backing_indices, run_fault_scenario


def check_event(cluster):
    home, east, west = follow_without_group(cluster)
    call_api(east, "PUT", "/_ccr/auto_follow/home", {"remote_cluster": "home", "leader_index_patterns": ["sync"]})
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    wait_until(lambda: send_request(east, "GET", "/_index_template/ev")[0] == 200, 30, "east has the template")
    if write_events(east, "ev-a", [1], use_ids=True) + write_events(home, "ev-a", [0], use_ids=True) != [1, 0]:
        raise RuntimeError("both regions should have acknowledged their events")
    generation = list_backing_indices(home, "ev-a")[0]
    if list_backing_indices(east, "ev-a") != [generation]:
        raise RuntimeError("the two generations should have one name")
    wait_for_count(west, "ev-a", 1)
    isolate_region(cluster, "east")
    promote_region(east)
    put_documents(east, "from-east", [0], "east")
    # Epochs of one number have a random order, so it takes two promotions to exceed east's.
    promote_region(west)
    put_documents(west, "sync", [1], "west")
    wait_for_count(home, "sync", 2)
    promote_region(home)
    if not IS_CONTROL:
        call_api(home, "DELETE", f"/{generation}")
    merge_former_leader(cluster, home)
    wait_for_count(home, "from-east", 1)
    wait_until(lambda: count_documents(home, "ev-a", "q=_id:c1")[1] == 1, 20)
    copy_count = count_documents(home, "ev-a", "q=_id:c1")[1]
    return copy_count != 1, f"the stream has {copy_count} copies of east's event"


run_fault_scenario(check_event, 3, 1)
