# leasecheck-1: a copy that has moved away answers reads without a refreshed write

Status: open

- **Found by** a model tester of the catalog lease.
- **Kind.** Wrong answer. Trigger: a copy moves off a node that has a slow link to the Raft leader.
- **Promise.** A write with `refresh` is answered once every serving copy in the cluster shows it.
- **How it shows.** A node with a 1.5 s round trip to the Raft leader is drained. Just after one of its copies has left the placement, a write
  gets `forced_refresh: true`, and a count through that node then answers 200 without the document. A refresh that began before the move waits.
- **Cause.** `CopyClient.listCopies` asks only the copies of the current placement. A move ends by a command that waits for no catalog lease,
  so the old node keeps its lease and serves its copy, which receives no more operations, until it applies that state.
  `WriteRefresher.announcedShards` runs the barrier once for each shard, whatever its placement.
- **Suggested fix, untested.** Remember the nodes of each announced shard, and run the barrier again when they differ. Compare after the copies
  have answered. A copy that came and went between two refreshes must count too, so compare a version of the placement.
- **Same mistake.** By reading: rebalancing, the removal of a search replica, `_delete_by_query` with `refresh`, and `_refresh` (leasecheck-3).
- **Script.** `system-tests/cases/replication/leasecheck_1_refresh_skips_moved_copy.py`
