# mergecheck-1: a create gets 409 from a merged duplicate that is then removed, and the stream has no event

Status: open

- **Found by** a model tester of the fix of history-5.
- **Kind.** Lost data. Trigger: a region failover, and a create while the former leader's tail is being merged.
- **Promises.** A 409 means that the event is stored. A create after a delete succeeds.
- **How it shows.** An event is in the cut-off leader's tail. It is replayed on the new leader, and deleted there. While the former leader
  returns, the id is created again with another source, and gets 409. After the merge the stream has no event of that id.
- **Cause.** `MemberReports.completeReport` proves the epoch once the tail is imported, and `DuplicateRemoval` runs afterwards. In between,
  `OutstandingTails.mayChangeDocuments` is false, so the id check answers 409 from the imported copy, which the new leader's tombstone
  then removes. A create that has waited for the tail runs again at the start of that interval.
- **Suggested fix, untested.** Let `mayChangeDocuments` hold for a backing index until its duplicates are removed.
- **Same mistake.** By reading: a create with the imported copy's own source gets 409 too, although the new leader had acknowledged the
  deletion. A conditional write to that copy is also decided before its removal.
- **Script.** `system-tests/cases/merge/mergecheck_1_conflict_with_removed_duplicate.py`
