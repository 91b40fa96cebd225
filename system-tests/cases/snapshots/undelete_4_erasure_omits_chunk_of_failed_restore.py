#!/usr/bin/env python3
"""After a purge during a restore, _erasure is not pending although the store has the purged documents.

Promise: a failed restore's objects are deleted (undelete.md), and _erasure lists a store that may hold data of a deleted index (compaction.md).
Steps: delete an index of 1 MB, and limit the link to the store to 1 Mbit/s. Undelete it, and purge its snapshot while the chunk is being uploaded.
Expected: once _erasure is not pending, the store has no object of a shard.
Actual: the sweep precedes the end of the upload. The chunk stays until the next full sweep, up to 10 minutes later.
--control purges the snapshot and the restored index after the restore has finished.
"""
import pathlib
import sys
import time

from common import Cluster, call_api, is_writable, run_scenario, wait_until
from snapshots import count_uploaded_bytes, restore_target, store_large_index


def count_shard_bytes(cluster: Cluster) -> int:
    return sum(path.stat().st_size for path in pathlib.Path(cluster.directory, "home-store/data").glob("*/*/*-0/*"))


def purge_during_restore(cluster: Cluster) -> tuple[bool, str]:
    home = cluster.get_port("home")
    wait_until(lambda: is_writable(home), 60, "home is writable")
    store_large_index(home)
    call_api(home, "DELETE", "/orders")
    if count_shard_bytes(cluster) == 0:
        raise RuntimeError("the store has no object of the deleted index")
    cluster.run_command("link", "home-0", "home-store", "--bandwidth", "1mbit")
    if "--control" in sys.argv:
        restore_target(home, "deleted", "orders")
        call_api(home, "DELETE", "/orders?purge=true")
    else:
        initial_bytes = count_uploaded_bytes(cluster)
        call_api(home, "POST", "/_snapshot/deleted/orders/_restore")
        wait_until(lambda: count_uploaded_bytes(cluster) > initial_bytes + 100_000, 60, "the upload has begun")
    call_api(home, "DELETE", "/_snapshot/deleted/orders")
    wait_until(lambda: not call_api(home, "GET", "/_erasure")["pending"], 90, "_erasure is not pending")
    time.sleep(20)
    byte_count = count_shard_bytes(cluster)
    return byte_count > 0, f"20 s after _erasure has ended, the store has {byte_count} bytes of shards, and _erasure is {call_api(home, 'GET', '/_erasure')}"


run_scenario(purge_during_restore, region_count=1, node_count=1)
