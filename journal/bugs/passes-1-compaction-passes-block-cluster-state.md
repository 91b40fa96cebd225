# passes-1: queued compaction passes keep a node from applying its cluster state

Status: fixed

- **Found by** a restart of three one-node regions with 68,800 copies each, all on two cores. Kind: stall. No write was lost.
- **Symptom.** For minutes, each node served the state of epoch 7 while its own controller was in epoch 9, and reported that no controller leader had answered it.
- **Trace.** A start activates every copy, so a pass of `CompactionScheduler` visited all of them and outlasted its interval of 1 s. The timer started another one regardless.
  A thread dump had 111 frames of passes on one lock. The metadata listener took that lock once per changed shard, and a node applies its next state only after its listeners.
- **Fix.** A pass starts only after the previous one has ended, and `CompactionQueue.markChanged` takes no lock.
- **Effect.** [One restart with each build](../frozen-generations.md#the-work-of-a-new-epoch) is measured.
- **Test.** `CompactionQueueTest.changeDuringAVisitNeitherWaitsForItNorIsLost`. No test covers the limit of one pass.
