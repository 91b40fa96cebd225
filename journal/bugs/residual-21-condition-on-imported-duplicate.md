# residual-21: during a merge, a conditional write can succeed on a copy of an event that was about to be removed

Status: fixed

- **Found by** a model's reading of [mergecheck-1](mergecheck-1-conflict-with-removed-duplicate.md), and shown by a test of the real classes. Kind: wrong answer.
- **How it showed.** An event is in a former leader's tail and was replayed on the new leader. A conditional write reaches the imported copy
  before duplicates are removed, and succeeds.
- **Cause.** The epoch is proven once the tail is imported, and only id checks waited for the removal.
- **Fix.** Conditions on a former leader's version wait until the stream has no removal pending, as in
  [residual-4](residual-4-conflict-with-event-deleted-in-tail.md).
- **Same mistake.** An unconditional update of the imported copy was displaced by the older retry, and a delete missed it
  ([residual-23](residual-23-deleted-event-survives-as-retry.md)). Every write to an imported event now waits (`EventRules.importStart`).
- **Cost.** Such writes wait for the removal, usually seconds. If the holder goes dark during the import, they wait until it returns or `accept_loss`.
  New events and writes to other events are taken at once.
- **Tests.** `BulkWriteTest.writerIsToldOfAnImportUntilItsDuplicatesAreRemoved` and
  `OutstandingTailTest.everyWriteToAnImportedEventWaitsForTheRemovalOfDuplicates`.
