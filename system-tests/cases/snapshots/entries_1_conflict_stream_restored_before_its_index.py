#!/usr/bin/env python3
"""The entries of a conflict stream that is restored before their index are erased.

Promise: a restore keeps the snapshot's documents (snapshots.md), and a conflict entry stays until its document or index is deleted (tail-recovery.md).
Steps: those of undelete-2, with one restore of the conflict stream and a later one of the index. Then delete the index.
Expected: the conflict stream has its entry until that deletion. Actual: it is erased before the second restore.
--control restores the index first.
"""
import sys

from _conflicts import count_conflicts, take_snapshot_with_conflict

from common import Cluster, call_api, run_scenario, wait_until
from snapshots import restore_target


def restore_separately(cluster: Cluster) -> tuple[bool, str]:
    port = take_snapshot_with_conflict(cluster)
    call_api(port, "DELETE", "/_data_stream/convoy-conflicts?purge=true")
    call_api(port, "DELETE", "/orders?purge=true")
    for target in ("orders", "convoy-conflicts") if "--control" in sys.argv else ("convoy-conflicts", "orders"):
        restore_target(port, "backups", "nightly", indices=target)
        wait_until(lambda: count_conflicts(port) == 0, 10)
    wait_until(lambda: count_conflicts(port) >= 0, 60, "the conflict stream is readable")
    restored_count = count_conflicts(port)
    call_api(port, "DELETE", "/orders")
    wait_until(lambda: count_conflicts(port) == 0, 60)
    final_count = count_conflicts(port)
    return (restored_count, final_count) != (1, 0), f"the stream has {restored_count} of 1 entries, and {final_count} after the deletion of their index"


run_scenario(restore_separately, region_count=2, node_count=1)
