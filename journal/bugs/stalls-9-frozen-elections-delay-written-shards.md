# stalls-9: after a zone's loss, the written shards wait for the elections of all frozen ones

Status: fixed

- **Found by** a model's profile of the controller with 198 nodes and 67,200 shards. Kind: stall. No write was lost.
- **How it showed.** The batch that gave the written shards their new primaries took the controller over 2 s of CPU time. In a cluster of six data nodes and 21,200 shards, the slowest bulk took 1.3 and 1.6 s when a zone was killed.
- **Cause.** `Nodes.setAlive` started a term on every shard of a dead primary, and scanned all shards for each node. One delta held 22,000 placements, which every node decoded before it learned of the written shards' primaries.
  Each later change of a node made `ShardReconciler` test every shard again.
- **Fix.** Only unfrozen shards are elected in that change. `RepairQueue` takes the frozen ones three ticks later, 500 per tick. A scan tests the outlines of frozen shards, and visits none unless one is unsettled.
- **Effect.** That batch takes 80 ms, and the slowest bulk took 0.3 and 0.5 s ([method](../idle-shards.md)).
- **Rejected.** Leaving a frozen shard without a primary until it is written: an update reaches the controller only through a primary, and so do repairs and snapshots.
- **Cost.** A frozen shard is without a primary for about 0.5 s longer, and the last of 22,000 for up to 9 s.
- **Test.** `FrozenPlacementTest`.
