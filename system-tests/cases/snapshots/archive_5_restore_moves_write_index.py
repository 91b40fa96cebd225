#!/usr/bin/env python3
"""A restore of an alias with three or more members gives its writes to another member than the snapshot's write index.

Promise: a restore keeps aliases and `is_write_index`, unless another member has `true` (snapshots.md).
Steps: an alias has four members, and the last one has is_write_index. Only that one has a document, so it is published last. Take a
snapshot, purge the indices, and restore the snapshot. Write through the alias.
Expected: the write goes to the last member.
Actual: it goes to the member that was published first, and the last one has `is_write_index: false`.
--control gives the alias two members.
"""
from common import Cluster, call_api, send_request
from scenarios import IS_CONTROL, run_case
from snapshots import register_repository, restore_target

MEMBERS = ["orders-1", "orders-4"] if IS_CONTROL else ["orders-1", "orders-2", "orders-3", "orders-4"]


def check_write_index(cluster: Cluster, home: int) -> tuple[bool, str]:
    register_repository(cluster, "home")
    for member in MEMBERS:
        call_api(home, "PUT", f"/{member}")
        flag = {"is_write_index": True} if member == MEMBERS[-1] else {}
        call_api(home, "POST", "/_aliases", {"actions": [{"add": {"index": member, "alias": "orders", **flag}}]})
    call_api(home, "PUT", "/orders/_doc/1", {"status": "open"})
    call_api(home, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")
    call_api(home, "DELETE", f"/{','.join(MEMBERS)}?purge=true")
    cluster.run_command("link", "home", "home-store", "--round-trip", "400ms")
    restore_target(home, "backups", "nightly")
    response = send_request(home, "PUT", "/orders/_doc/1", {"status": "shipped"})[1]
    hits = call_api(home, "GET", "/orders/_search?max_staleness=0")["hits"]["hits"]
    return response.get("_index") != MEMBERS[-1], (
        f"the write went to {response.get('_index')}; the alias reads {[(hit['_id'], hit['_source']) for hit in hits]}, "
        f"and is {call_api(home, 'GET', '/_alias/orders')}")


run_case(check_write_index, region_count=1)
