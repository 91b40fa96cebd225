# residual-4: during a merge, a create can get 409 from an event that a tombstone in another generation then removes

Status: fixed

- **Found by** a model's reading of [mergecheck-1](mergecheck-1-conflict-with-removed-duplicate.md), and shown by a test of the real classes. Kind: lost data.
- **How it showed.** The event is in a generation that imported nothing, and another generation's tail has a tombstone that removes it. A create of
  that id gets 409 between the import and the removal.
- **Cause.** A conflict was held back only in a shard with an import of its own, and the proof of the epoch precedes the removal.
- **Fix.** `OutstandingTails.mayRemoveEvents` extends the rules of an unproven epoch to the whole stream, until no generation has a removal pending. The
  coordinator and the primary both apply it. A create with another source waits. One with the same source is logged as a replay
  ([residual-12](residual-12-identical-create-after-deletion.md)), which no earlier tombstone removes.
- **Same mistake.** Conditional writes: [residual-21](residual-21-condition-on-imported-duplicate.md).
- **Cost.** A batch that finds a conflict, or changes an event, visits the stream's generations in the catalog once.
- **Tests.** `BulkWriteTest.importInOneGenerationLeavesTheEventsOfTheOthersUndecided` and `DuplicateRemovalTest.deleteLeavesAnEventThatWasReplayedAfterIt`.
