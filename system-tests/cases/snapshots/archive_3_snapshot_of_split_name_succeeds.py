#!/usr/bin/env python3
"""The snapshot of a split name is SUCCESS, although it lacks a write that was acknowledged under that name.

Promise: while reads are incomplete, a snapshot fails, or is PARTIAL on request (snapshots.md).
Steps: home is cut off, creates `orders` with two shards, and acknowledges a document. The successor creates `orders` with one. Heal.
Take a snapshot of `orders` with partial=true, and restore it under another name.
Expected: the snapshot is PARTIAL, or has both documents.
Actual: it is SUCCESS, and a complete read of the restored index lacks home's document.
--control creates home's index with one shard.
"""
from common import Cluster, call_api, count_documents
from scenarios import IS_CONTROL, isolate_region, read_sources, run_case, wait_for_leader, wait_for_merge
from snapshots import register_repository, restore_target


def check_snapshot_state(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 1 if IS_CONTROL else 2}})
    call_api(home, "PUT", "/orders/_doc/first", {"n": 1})
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/second", {"n": 2})
    cluster.run_command("heal")
    wait_for_merge(leader)
    register_repository(cluster, "east" if leader == east else "west")
    freshness = count_documents(leader, "orders")[2]
    state = call_api(leader, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true", {"indices": "orders", "partial": True})["snapshot"]["state"]
    if state != "SUCCESS":
        return False, f"the snapshot is {state}"
    restore_target(leader, "backups", "nightly", "restored")
    ids = sorted(read_sources(leader, "restored"))
    return ids != ["first", "second"], f"a read of `orders` has {freshness}; its snapshot is {state}, and a complete read of the restored index has {ids}"


run_case(check_snapshot_state)
