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

from common import Cluster, call_api, count_documents, is_reconciled, is_writable, run_scenario, wait_until
from snapshots import register_repository, restore_target


def count_conflicts(port: int) -> int:
    """Returns -1 if the request fails."""
    status, count, _ = count_documents(port, "convoy-conflicts", "max_staleness=0")
    return count if status == 200 else -1


def restore_conflict_stream(cluster: Cluster) -> tuple[bool, str]:
    home, east = cluster.get_port("home"), cluster.get_port("east")
    wait_until(lambda: is_writable(home), 60, "home is writable")
    call_api(home, "PUT", "/orders/_doc/1", {"status": "new"})
    wait_until(lambda: count_documents(east, "orders", "max_staleness=0")[1] == 1, 60, "east has the document")
    cluster.run_command("partition", "home", "east")
    call_api(home, "PUT", "/orders/_doc/1", {"status": "paid"})
    call_api(east, "POST", "/_failover/promote")
    call_api(east, "PUT", "/orders/_doc/1", {"status": "cancelled"})
    cluster.run_command("heal")
    wait_until(lambda: is_reconciled(east) and count_conflicts(east) == 1, 90, "the merge has stored the conflict entry")
    register_repository(cluster, "east")
    call_api(east, "PUT", "/_snapshot/backups/nightly?wait_for_completion=true")
    call_api(east, "DELETE", "/_data_stream/convoy-conflicts?purge=true")
    if "--control" not in sys.argv:
        call_api(east, "DELETE", "/orders?purge=true")
    restore_target(east, "backups", "nightly", indices="convoy-conflicts" if "--control" in sys.argv else "*")
    wait_until(lambda: count_conflicts(east) == 0, 20)
    wait_until(lambda: count_conflicts(east) >= 0, 60, "the conflict stream is readable")
    entry_count = count_conflicts(east)
    return entry_count != 1, f"the restored conflict stream has {entry_count} of 1 entries"


run_scenario(restore_conflict_stream, region_count=2, node_count=1)
