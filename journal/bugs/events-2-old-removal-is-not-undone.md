# events-2: a retried event is lost silently if no member can undo the removal of its earlier copy

Status: fixed

- **Found by** the model that fixed [events-1](events-1-compacted-removal-is-not-undone.md), by reading, and by seed 60400255 at c3977071. Kind: lost data. Trigger: two restores, and a follower that has a removal without the remaining copy.
- **How it showed.** Complete reads lacked the event in two cases. A release before 0.3.0 had logged the removal, although home's backup still held the event. Or every member had compacted the removal.
- **Cause.** An old removal does not name the generation of its remaining copy, so it never counted as an orphan. An orphan without a source was skipped without a report.
- **Fix** (`OrphanedRemovals`).
  1. The id of an old removal is looked up in every generation. If none has a record, and the stream cannot have deleted a generation, the removal is undone from the leader's history or from a holder.
     A stream may have deleted one if it has a tombstone of a backing index or any policy, was restored or local, or is on a partial leader.
  2. An orphan that cannot be undone is reported, once no proof and no tail of its stream is awaited. The leader logs the ids, and lists the index as for an [unindexed document](known-19-conflicting-mappings-hide-document.md):
     health names it, and reads of the stream are `incomplete` until an operator accepts that. An old removal whose generation may have been deleted is reported only if a leader's loss was accepted.
  3. A shard with a removal is not compacted while its generation is `incomplete` and may have duplicates. By reading, a leader could otherwise import the removal of its only copy, and erase the source before its check.
- **What remains.** An event whose source is on no disk stays lost, which is the stated limit for any write. A stream whose policy was taken off after an expiry passes the test of step 1.
  If a user had deleted the remaining copy in the expired generation, and an earlier generation outlived that one, the event returns.
- **Rejected.** *Keeping the removed source until its generation expires.* A delete of the remaining copy is logged in another shard, so the source would outlast it and break the promise of erasure.
  *Counting generations*, as a first attempt did: two leaders give out the same number. *A conflict entry for a lost event*: the entries of a removal without a remaining copy are erased.
- **Cost.** A later check of the same shard reports the event again, unless it was sent again. While a generation is merged, each compaction reads its operations' headers once. Not measured.
- **Tests.** `DuplicateRemovalTest.removalOfAnEarlierReleaseIsUndoneUnlessAGenerationMayHaveBeenDeleted` and the two tests after it, `CompactionPlannerTest.compactionOfARemovedEventWaitsWhileItsGenerationIsMerged`,
  `system-tests/cases/journal/events_2_old_removal_is_not_undone.py` and `system-tests/cases/journal/events_2_compacted_removal_is_lost_silently.py`.
