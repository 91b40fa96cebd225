# journal-20: `_forcemerge` of 1,568 shards silenced a node for 5 s

Status: fixed

- **Suspected by** a model tester at commit 034bf420, from [one benchmark run](../cost-of-safety-rules.md) on an overloaded machine.
  `CopyService.runOnCopies` requests the compaction of every shard at once.
- **What was run.** Two regions of three nodes with heaps of 900 MiB held 2,000 shards and about 300,000 events. Both got `_forcemerge` at once,
  at load averages of 78 and 149, once before and once after the fix of overload-2.
- **Result.** All 6,000 copies of each region succeeded. No node took over 0.2 s to answer a probe, none was declared dead, no election
  occurred, and every event was present.
- **Not shown.** The cause of that first silence is unknown. [overload-2](overload-2-overload-causes-election-storm.md) had the same symptom on saturated nodes.
- **Seen again** on 180 machines, where `_forcemerge` reported the shards of up to a third of the nodes as failed, with `no data received for 5 s`. Nothing was lost.
- **Cause there.** No node was silent. The transport [omitted a ping](../transport.md#the-node-that-was-not-silent) for a request that followed a response within one tick, so any request of over 5 s could lose its connection.
  That needs unaligned ticks, which the nodes of one machine did not have.
- **Test.** `NettyTransportTest.slowRequestThatFollowsAResponseKeepsItsConnection`, which fails without the fix.
