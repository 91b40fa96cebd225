#!/usr/bin/env python3
"""The entries of a restored conflict stream are erased within seconds, although their documents were restored with them.

Promise: a restore keeps the snapshot's documents (snapshots.md), and a conflict entry stays until its document or index is deleted (tail-recovery.md).
Steps: both regions write one document during a partition, so the merge stores home's version in convoy-conflicts. Take a snapshot.
Purge the index and the conflict stream, as after the loss of every region, and restore both.
Expected: the conflict stream has its entry.
Actual: the entry is deleted, because it names the index's former UUID.
--control keeps the index, and purges and restores only the conflict stream.
"""
import sys

from _conflicts import count_conflicts, take_snapshot_with_conflict

from common import Cluster, call_api, run_scenario, wait_until
from snapshots import restore_target


def restore_conflict_stream(cluster: Cluster) -> tuple[bool, str]:
    east = take_snapshot_with_conflict(cluster)
    call_api(east, "DELETE", "/_data_stream/convoy-conflicts?purge=true")
    if "--control" not in sys.argv:
        call_api(east, "DELETE", "/orders?purge=true")
    restore_target(east, "backups", "nightly", indices="convoy-conflicts" if "--control" in sys.argv else "*")
    wait_until(lambda: count_conflicts(east) == 0, 20)
    wait_until(lambda: count_conflicts(east) >= 0, 60, "the conflict stream is readable")
    entry_count = count_conflicts(east)
    return entry_count != 1, f"the restored conflict stream has {entry_count} of 1 entries"


run_scenario(restore_conflict_stream, region_count=2, node_count=1)
