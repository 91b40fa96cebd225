# stalls-8: every node of a leader looks up each index that was ever deleted

Status: fixed

- **Found by** a model tester of speed, who looked for the work of the virtual threads in the fifth run of [where the time goes](../where-the-time-goes.md). Kind: CPU time and heap that grow with each deletion. No answer was wrong.
- **How it showed.** After a purge of 60,000 shards, virtual threads took 29 us per event at home, and 1.5 on a follower. By calculation, the sweep took 48 millicores on each of 200 nodes, which is 32 us per event.
- **Cause.** `HiddenIndexSweeper` kept the UUID of every index that was not visible, which includes each one that a leader deletes, and removed none. Each sweep searched the placements for all of them.
- **Fix.** It keeps only the indices that are merged into another, and forgets removed ones. That came with the fix of [design-1](design-1-erasure-omits-hidden-index.md).
- **Effect.** With 4,000 shards and 20,000 deletions, an idle node's virtual threads took 5.7-5.9 millicores on 9377aa91, and now take 1.4-1.5 ([method](../idle-shards.md)).
- **Cost.** None. A deleted index that is not merged has no target whose deletes it could repeat.
- **Test.** `HiddenIndexSweeperTest`.
