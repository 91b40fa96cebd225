#!/usr/bin/env python3
"""After the cluster's own bucket has lost the objects of many shards, one snapshot after another fails.

Promise: a missing or corrupt object is uploaded again (object-store.md), and policies keep taking snapshots (snapshots.md).
Steps: flush an index of 200 shards, and delete their objects from the cluster's bucket. Request two snapshots, one after the other.
Expected: one of them succeeds and restores every document, because every copy is intact.
Actual: both fail. An attempt ends at its first damaged shard, so it has only the 16 shards in progress repaired.
--control deletes the objects of one shard.
"""
import json
import os
import pathlib

from common import Cluster, call_api, log_message, send_request
from scenarios import IS_CONTROL, list_objects, read_sources, run_case, wait_for_green
from snapshots import register_repository, restore_target

SHARD_COUNT, DOCUMENT_COUNT, SNAPSHOT_COUNT = 200, 1000, 2


def take_snapshots_after_loss(cluster: Cluster, home: int) -> tuple[bool, str]:
    call_api(home, "PUT", "/orders", {"settings": {"number_of_shards": SHARD_COUNT}})
    wait_for_green(home)
    call_api(home, "POST", "/orders/_bulk", "".join(
        json.dumps({"index": {"_id": str(serial)}}) + "\n" + json.dumps({"serial": serial}) + "\n" for serial in range(DOCUMENT_COUNT)))
    call_api(home, "POST", "/orders/_flush")
    paths = list_objects(cluster)
    for path in paths:
        if not IS_CONTROL or os.path.dirname(path) == os.path.dirname(paths[0]):
            # The node may have collected an object of a replaced commit since the listing.
            pathlib.Path(path).unlink(missing_ok=True)
    register_repository(cluster, "home")
    for number in range(SNAPSHOT_COUNT):
        status, response = send_request(home, "PUT", f"/_snapshot/backups/nightly-{number}?wait_for_completion=true", timeout=120)
        log_message("snapshot", number, status, response.get("error", {}).get("reason"))
        if status == 200:
            restore_target(home, "backups", f"nightly-{number}", "orders-restored")
            restored_count = len(read_sources(home, "orders-restored"))
            return restored_count != DOCUMENT_COUNT, f"snapshot {number} restores {restored_count} of {DOCUMENT_COUNT} documents"
        if status == 0:
            raise RuntimeError(f"snapshot {number} has not ended after 120 s")
    return True, f"{SNAPSHOT_COUNT} snapshots have failed, although the node has all {len(read_sources(home, 'orders'))} documents"


run_case(take_snapshots_after_loss, region_count=1)
