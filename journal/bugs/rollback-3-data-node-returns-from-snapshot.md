# rollback-3: voters that return from volume snapshots beside running controllers lose writes while health is green

Status: fixed

- **Found by** a model's review of the argument of [repair-1](repair-1-majority-of-snapshots.md), of which it is the fixable part. Kind: lost data. Trigger: the restore of an only voter's volume, or of a majority's.
- **Promise.** A shard that may lack an acknowledged write is quarantined, and health is red.
- **How it showed.** A data node returned from a snapshot of its latest boot, 20 s after its last acknowledgement. Its shard had 100 of 200 documents, complete and green. The loss could reach back to the last upload.
- **Cause.** Such a disk equals one after a power loss. The Raft leader knew the difference from the primary's samples, but used them only for lifecycle policies and balancing.
- **Fix.** The change that ends a term copies its primary's last sampled end into the placement (`AcknowledgedEnds`). If the winner of an election without a reliable majority is still below that end after it has taken the stored commit and the records of [live search replicas](repair-4-search-replica-is-reset.md),
  it quarantines the shard. [acknowledged-ends](../acknowledged-ends.md) has the design and the rejected options.
- **Cost.** Such a shard needs `accept_data_loss` even if a follower holds the writes, which it used to return unaided. The repair takes them from search replicas and followers, as for an old disk.
- **What remains** is in repair-1: the loss of only the last second's writes, or one that coincides with the loss of the leading controller.
- **Tests.** `system-tests/cases/writes/rollback_3_data_node_returns_from_snapshot.py`, `ScriptedRepairTest.votersOnSnapshotsOfTheirLatestBootAreQuarantinedUntilTheLossIsAccepted` for a majority, and `AcknowledgedEndsTest`.
  The invariant `NO_NEEDLESS_QUARANTINE` limits the cost in every simulated run.
- **Changed test.** `LostSuffixTest` restores an only voter just after two writes, and required it to start by itself. It now starts only if no sample has seen those writes, so the test repairs a quarantine if there is one.
  Its assertions on the returned writes and the ids are unchanged. A second model's [verdict](../review-of-checks-after-the-takeover-fixes.md#lostsuffixtest): the test was wrong and the quarantine is correct, because the follower is partitioned.
  The test is not yet as strict: it repairs a quarantine of any cause, repeatedly, and no run has to start without a repair. The verdict describes the stricter replacement.
