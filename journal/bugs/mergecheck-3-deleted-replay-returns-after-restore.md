# mergecheck-3: an event that a restored leader stored again and deleted returns with a later generation

Status: fixed

- **Found by** the simulator, and then shown by a model tester. The fix of history-8 caused it; commit 034bf420 keeps the event deleted.
- **Kind.** An acknowledged delete is undone. Trigger: a leader is restored from a disk snapshot, and takes writes before it learns of that.
- **How it showed.** After the snapshot, the stream rolls over and takes an event, which a follower holds. The restored leader stores the
  event's replay in the first generation, and acknowledges its deletion. After the merge the event is in the second generation.
- **Cause.** No tombstone superseded a copy in a later generation, because it did not record when its event was created. A restored leader creates
  events in a generation that had been rolled over.
- **Fix.** An update or delete in a backing index keeps the create's origin in `Lifetime.create`. A tombstone removes a copy that was created in an
  earlier branch than its own event. Branches do order creates, since a node that knows a generation knows the incarnation that began it.
- **Same mistake.** In the other direction, a repeated delete in a later generation removed an event that a restored leader had created after the first
  delete. It now takes the rule of [residual-23](residual-23-deleted-event-survives-as-retry.md).
- **Cost.** A change of the stored format, from feature level 3. A delete from before that level lacks the origin, and leaves the copy. See
  [the model](../event-model.md).
- **Tests.** `DuplicateRemovalTest.deleteRemovesTheCopyOfALaterGenerationIfItsEventWasCreatedAfterThatCopy`,
  `LifetimeMergeTest.tombstoneKeepsTheCreateAndTheFirstDeleteOfItsEvent`, and
  `system-tests/cases/merge/mergecheck_3_deleted_replay_returns_after_restore.py`.
