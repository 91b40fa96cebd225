# mergecheck-1: a create gets 409 from a merged duplicate that is then removed, and the stream has no event

Status: fixed

- **Found by** a model tester of the fix of history-5.
- **Kind.** Lost data. Trigger: a region failover, and a create while the former leader's tail is being merged.
- **Promises.** A 409 means that the event is stored. A create after a delete succeeds.
- **How it shows.** An event is in the cut-off leader's tail. It is replayed on the new leader, and deleted there. While the former leader
  returns, the id is created again with another source, and gets 409. After the merge the stream has no event of that id.
- **Cause.** `MemberReports.completeReport` proves the epoch once the tail is imported, and `DuplicateRemoval` runs afterwards. In between,
  `OutstandingTails.mayChangeDocuments` is false, so the id check answers 409 from the imported copy, which the new leader's tombstone
  then removes. A create that has waited for the tail runs again at the start of that interval.
- **Fix.** While a shard has an import whose duplicates are not yet removed, `WriteAdmission` answers an id check that finds an event with
  `tail_outstanding_exception`, whatever the source is. `BulkWrite` runs waiting items again every second, since one shard's merge can end
  long before the last tail arrives.
- **Same mistake, not fixed.** By reading: a conditional write to the imported copy is decided before its removal. It then counts as the
  later version. The check also misses a generation that imported nothing, and whose event a tombstone in another one's tail removes.
- **Cost.** Replays of that shard's events wait for the removal, usually seconds. If the holder goes dark during the import, they wait until
  it returns or `accept_loss`.
- **Tests.** `BulkWriteTest.importedEventIsNoConflictUntilItsDuplicatesAreRemoved` and
  `undecidedItemRunsAgainWhileAnotherTailIsOutstanding`.
