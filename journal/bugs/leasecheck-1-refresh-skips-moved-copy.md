# leasecheck-1: a copy that has moved away answers reads without a refreshed write

Status: fixed

- **Found by** a model tester of the catalog lease.
- **How it showed.** A node with a 1.5 s round trip to the Raft leader was drained. Just after one of its copies had left the placement, a
  write got `forced_refresh: true`, and a count through that node lacked it.
- **Cause.** A move waits for no catalog lease, so the old node served its copy until it had applied that state. The refresh asked only the
  current copies, and ran its barrier once per shard.
- **Fix.** Each attempt of a refresh starts with the barrier, and is repeated if a shard's nodes have changed meanwhile. A barrier stores no
  receipt, so that frequent ones evict none.
- **Same mistake.** Rebalancing, removed search replicas and `_delete_by_query` share the code. The barrier also shows a lagging coordinator
  the copies that were added.
- **Rejected.** Remembering the announced nodes of each shard misses a move that the coordinator has not heard of.
- **Cost.** Every write with `refresh` waits for a Raft entry, which concurrent ones share, and for the slowest node to apply any recent
  change.
- **Tests.** `WriteRefresherTest.everyNodeLearnsThePlacementBeforeEachAttempt` and `attemptIsRepeatedIfACopyHasMovedMeanwhile`.
