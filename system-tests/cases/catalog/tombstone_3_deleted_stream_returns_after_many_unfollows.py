#!/usr/bin/env python3
"""A deleted stream returns with the former leader if the promoted follower had unfollowed more than 64 unrelated indices.

Promise: A deleted stream does not return, unless a later leader wrote in it.
Steps: east unfollows 65 indices. Home creates a stream during a partition. East is promoted, takes the retried events in a stream of that
name, and a user deletes it. Home takes no further write, and returns.
Expected: no stream. Actual: the stream with home's events.
--control unfollows one index.
"""
from _local_indices import IS_CONTROL, list_sources, merge_former_leader, promote_region, put_documents, wait_for_count

from common import STREAM_TEMPLATE, call_api, wait_until, write_events
from faults import list_backing_indices, run_fault_scenario


def check_deletion(cluster):
    home, east = cluster.get_port("home"), cluster.get_port("east")
    call_api(home, "PUT", "/_index_template/ev", STREAM_TEMPLATE)
    names = [f"orders-{number}" for number in range(1 if IS_CONTROL else 65)]
    for name in names:
        put_documents(home, name, [0], "home")
    for name in names:
        wait_for_count(east, name, 1)
        call_api(east, "POST", f"/{name}/_ccr/unfollow")
    cluster.run_command("partition", "home", "east")
    write_events(home, "ev-a", range(10, 15), use_ids=True)
    promote_region(east, unfollowed_index="orders-0")
    write_events(east, "ev-a", range(10, 15), use_ids=True)
    call_api(east, "DELETE", "/_data_stream/ev-a")
    merge_former_leader(cluster, east)
    wait_until(lambda: not list_backing_indices(east, "ev-a"), 10)
    serials = sorted(source["serial"] for source in list_sources(east, "ev-a*"))
    return bool(serials), f"the deleted stream has the events {serials} in {list_backing_indices(east, 'ev-a')}"


run_fault_scenario(check_deletion, 2, 1)
