# residual-33: a `min_checkpoint` read that overlaps a merge can miss both copies of a retried event

Status: fixed

- **Found by** a model's reading of [merge-2](merge-2-token-of-removed-duplicate.md), and shown by a test of the real classes. Kind: wrong answer.
- **How it showed.** A read waits for the token's tail. Meanwhile the event is replayed and its first copy removed. The read then takes a copy of the later
  generation that is fresh as of the request, and lacks the replay. The window is the whole wait, and not only the time between two snapshots.
- **Cause.** The read's freshness dated from its request, but the removal can rely on a later write.
- **Fix.** `RemovalWatch` is what the catalog shows of removals in the token's streams. The read waits while one is pending, dates its promise from the last change of that
  value, and compares it again after its snapshots. If the stream may have duplicates, that comparison needs a catalog from after the snapshots.
- **Same mistake.** A read that began in the token's epoch, and during which the epoch changed, starts again too.
- **Cost.** While a tail is awaited, a read with a former leader's token waits for one more catalog update. It gets 503 while a removal is blocked.
- **Test.** `ReadCoordinatorTest.minCheckpointReadThatOverlapsAMergeWaitsForTheRemainingCopy`.
