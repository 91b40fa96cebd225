# mergecheck-2: a joined version counts as the new leader's own, so conditions and creates do not wait for the former leader

Status: open

- **Found by** a model tester of the fixes of merge-8 and history-5.
- **Kind.** Lost data. Trigger: a region failover under load, in which the other follower is ahead of the promoted one.
- **Promises.** At most one conditional write succeeds over each version. A 409 means that the document is stored.
- **How it shows.** Two documents reach west but not east. The cut-off leader replaces the first conditionally and deletes the second. East
  is elected and joins west's tail. While home's epoch is unproven, a conditional write over the first document gets 200, and a create of
  the second gets 409. The merge displaces home's conditional write, and leaves the second id without a document.
- **Cause.** `PrimaryWriter.isOfCurrentEpoch` reads the branch of the document's log position. A join logs a former leader's version at a
  position of the current branch, although its origin precedes the outstanding tail.
- **Suggested fix, untested.** Decide by the origin of the document's last write.
- **Same mistake.** By reading: the creates of a stream whose generation was joined, and the first of two former leaders' tails.
- **Script.** `system-tests/cases/merge/mergecheck_2_join_hides_outstanding_tail.py`
