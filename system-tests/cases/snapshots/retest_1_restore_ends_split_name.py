#!/usr/bin/env python3
"""After an undelete or a restore, complete reads of a split name lack the documents that a merge moved to its recovered index.

Promise: a read of a split name is incomplete (catalog.md), and a deletion during incomplete reads leaves a PARTIAL snapshot (undelete.md).
Steps: home is cut off, creates `orders` with two shards, and acknowledges a document. The successor creates `orders` with one. Heal.
Take a snapshot of all indices, and restore its `orders` as `restored`. Then delete `orders`, and undelete it. No request sets `partial`.
Expected: each restore is refused, or a read of its result with max_staleness=0 is refused or has both documents.
--control creates home's index with one shard.
"""
from common import Cluster, call_api, send_request, wait_until
from scenarios import IS_CONTROL, isolate_region, run_case, wait_for_leader, wait_for_merge
from snapshots import read_hits, register_repository


def restore_and_read(port: int, snapshot_path: str, new_name: str) -> list[str]:
    """Returns the ids of a complete read, or none if the restore or the read is refused."""
    body = {"indices": "orders", "rename_pattern": ".+", "rename_replacement": new_name}
    send_request(port, "POST", f"/_snapshot/{snapshot_path}/_restore?wait_for_completion=true", body, timeout=70)
    wait_until(lambda: read_hits(port, new_name), 10)
    return [document_id for document_id, _ in read_hits(port, new_name) or []]


def check_restored_reads(cluster: Cluster, home: int, east: int, west: int) -> tuple[bool, str]:
    isolate_region(cluster, "home")
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": 1 if IS_CONTROL else 2}})
    call_api(home, "PUT", "/orders/_doc/first", {"n": 1})
    leader = wait_for_leader(east, west)
    call_api(leader, "PUT", "/orders/_doc/second", {"n": 2})
    cluster.run_command("heal")
    wait_for_merge(leader)
    register_repository(cluster, "east" if leader == east else "west")
    call_api(leader, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")
    restored_ids = restore_and_read(leader, "backups/nightly", "restored")
    call_api(leader, "DELETE", "/orders")
    wait_until(lambda: call_api(leader, "GET", "/_snapshot/deleted/orders")["snapshots"][0]["state"] != "IN_PROGRESS", 90, "the snapshot has ended")
    undeleted_ids = restore_and_read(leader, "deleted/orders", "orders")
    return ["second"] in (restored_ids, undeleted_ids), f"complete reads have {restored_ids} after the restore and {undeleted_ids} after the undelete"


run_case(check_restored_reads)
