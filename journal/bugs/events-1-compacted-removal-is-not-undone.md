# events-1: two restores lose both copies of a retried event once its removal is compacted

Status: fixed

- **Found by** a model's reading of its own fix of [journal-1](journal-1-two-restores-lose-retried-event.md). Kind: lost data. Trigger: several faults.
- **How it showed.** As in journal-1, but every region compacts the removal before the restores, and the leader merges it before the first copy's holder returns. No region
  had the event. A leader whose catalog never had the later generation also left the removal in force; only a unit test shows that.
- **Cause.** A removal was undone only from the log that holds it. A restored cluster may still have the document, but the leader's marks cover it, so it sent nothing. An absent
  generation counted as deleted.
- **Fix.** Before a holder follows, `RemovalScan` finds the removals that it lacks and whose remaining copy the leader lacks, and undoes them with the holder's documents. A removal
  also records the origin of the remaining copy's generation. That generation counts as deleted only if the catalog's marks cover this origin.
- **Limits.** [events-2](events-2-old-removal-is-not-undone.md) has the removals from below feature level 3, and those that every member has compacted.
- **Cost.** From feature level 3, a field of `TailRequest` and about 30 bytes per removal. The import of a backing shard reads the ids of the leader's operations that the holder lacks,
  unless the holder's copy is empty. Not measured.
- **Tests.** `LifetimeMergeTest.compactedRemovalIsUndoneFromAHolderIfTheRemainingCopyIsLost`, `DuplicateRemovalTest.removalIsUndoneIfTheSurvivorsGenerationIsUnknownButNotIfItWasDeleted`, and
  `system-tests/cases/journal/events_1_compacted_removal_is_not_undone.py`.
- **Same bug.** [known-27](known-27-seed-4950-loses-an-event.md), a seed of the simulator.
