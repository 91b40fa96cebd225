# fleet-2: rebalancing holds a follower's catalog poll for a second

Status: fixed

- **Found by** a run at full size, in a follower of 18 data nodes with 67,200 shards. Kind: stall. No answer was wrong.
- **How it showed.** The p99 of staleness was 1.2 to 1.8 s in nearly every interval, against a limit of 1 s. In a profile of 25 s, `Rebalancer.planMoves` had 867 of the 1,009 samples of the controller's thread.
- **Cause.** Every 5 s, a round decoded all indices and placements and sorted them, in order to move 16 copies per node. The same thread mirrors the leader's catalog, whose age bounds the freshness of every frozen copy.
  The balancing of primaries had the same sort.
- **Fix.** `MoveOrder` sorts the streams instead of the shards. A `MoveScan` per source resumes at the stream in which it last found a move, and a round visits at most 10,000 shards for copies and as many for primaries.
- **Effect.** While three nodes join 15, the longest batch takes 12-38 ms of CPU time instead of 763-926, with the same number of moves ([method](../idle-shards.md)).
- **Rejected.** Keeping the sorted list between rounds: its first round would still stall, and so would each one after a rollover.
- **Cost.** A search that finds nothing takes several rounds, and a node's replica sets move only after it: 35 s for one source with 67,200 shards, and proportionally longer for several.
- **Tests.** `MoveScanTest` and `FrozenPlacementTest.roundThatMovesCopiesToANewNodeAllocatesNothingPerFrozenShard`.
