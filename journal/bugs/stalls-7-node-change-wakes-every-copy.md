# stalls-7: a change of any node wakes every copy

Status: fixed

- **Found by** a model tester of speed, who looked for the cause of a stall in the fifth run of [where the time goes](../where-the-time-goes.md). Kind: stall. Trigger: a zone of 66 nodes returns, while a node holds 5,600 idle copies.
- **How it showed.** With 132 changes of an unrelated node at up to 30 a second, the slowest bulk took 3.8 to 4.9 s. One change alone raised the p99 of its 5 s from about 25 ms to 43-145 ms. No answer was wrong.
- **Cause.** `ReplicationNode` visited all copies for a delta with any node in it. That took about 30 ms, ahead of the queued writes, and kept each copy active for up to 2 s, so that ticks and probes visited it too.
  While a backup was down, `Primary.isIdle` also kept all frozen primaries active.
- **Fix.** `PeerDependencies` indexes the passive copies by their possible sources. A change visits those of the changed node and the candidates, and only if a field that they read differs. A primary is idle without all voters. [Idle copies](../idle-copies.md) has the measurements, and the related costs.
- **Rejected.** Testing each copy's placement for the changed node: 132 changes still cost 132 passes over all copies, and a backup's death or return would wake all primaries, which read no node's entry.
- **Cost.** One hash entry for each backup, and three for each search replica.
- **Test.** `IdleCopyVisitsTest`.
