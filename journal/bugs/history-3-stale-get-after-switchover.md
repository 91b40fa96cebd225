# history-3: after a switchover, a node of the new leader answers a default get with an overwritten version

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Wrong answer. Trigger: a switchover, and a slow link to one node.
- **Promise.** A default get on the leader sees every acknowledged write.
- **How it shows.** One node of east has a 1.2 s round trip to east's Raft leader. After `promote` had returned `"writable": true` and
  an update had got 200, a get on that node returned the previous version with 200.
- **Cause.** `promote` returns once the requesting node has the new epoch. Another node still has `follow` on the index, so
  `ReadCoordinator.listTargets` lets any copy answer, without the primary's confirmation.
- **Suggested fix, untested.** Let the new leader acknowledge its first write only once every node has the new epoch or has stopped
  answering such gets, for automatic failovers too. Or let a follower's default get wait for a state that its own Raft leader has
  confirmed after the request.
- **Same mistake.** By reading: `CatalogBarrier.poll` returns at once on that node, so it answers 404 for an index that the new leader
  has created. Older generations keep `follow` on every node until their batch of `RoleChanges`, so a get there can read a backup that
  lacks the former leader's last writes.
- **Script.** `system-tests/cases/replication/history_3_stale_get_after_switchover.py`
