# journal-1: two restores lose both copies of a retried event

Status: fixed

- **Found by** a model tester at commit 034bf420. Kind: lost data. Trigger: several faults.
- **How it showed.** Home and east both acknowledge an event, and east removes home's copy. West follows the removal but has paused the later generation. Home
  and east are restored. No region has the event after `accept_loss`, although home's backup holds it.
- **Cause.** A removal in one shard relies on a record of another, and waits for any one follower. Another follower can hold the removal without that record.
- **Fix.** A removal names the generation of the remaining copy (`Lifetime.survivorUuid`). If `DuplicateRemoval` finds no record of the id there, it stores the removed
  copy again under its old origin, from the shard's own history. A tail that brings the later copy repeats the removal. A holder sends a removed copy's source
  with its record, for a leader that never had it. After `accept_loss`, a leader also checks the older generations in which the lost leader wrote.
  `DocumentChecker` no longer accepts the loss of both copies.
- **Rejected.** Waiting for every follower would let a dark region or a paused generation keep the duplicates of an ordinary failover. Keeping the source in the
  tombstone would outlast the event's erasure.
- **Continued in** [events-1](events-1-compacted-removal-is-not-undone.md).
- **Cost.** A change of the stored format, from feature level 3. After two failovers a removed copy can be visible again until the next tail arrives, while reads are `incomplete`.
- **Tests.** `DuplicateRemovalTest.removalIsUndoneIfItsLeaderAndTheRemainingCopyAreLost`, `LifetimeMergeTest.leaderThatNeverHadARemovedDuplicateGetsItsSource`, and
  `system-tests/cases/journal/journal_1_two_restores_lose_retried_event.py`.
