# mergecheck-2: a joined version counts as the new leader's own, so conditions and creates do not wait for the former leader

Status: fixed

- **Found by** a model tester of the fixes of merge-8 and history-5.
- **Kind.** Lost data. Trigger: a region failover under load, in which the other follower is ahead of the promoted one.
- **Promises.** At most one conditional write succeeds over each version. A 409 means that the document is stored.
- **How it shows.** Two documents reach west but not east. The cut-off leader replaces the first conditionally and deletes the second. East
  is elected and joins west's tail. While home's epoch is unproven, a conditional write over the first document gets 200, and a create of
  the second gets 409. The merge displaces home's conditional write, and leaves the second id without a document.
- **Cause.** `PrimaryWriter.isOfCurrentEpoch` reads the branch of the document's log position. A join logs a former leader's version at a
  position of the current branch, although its origin precedes the outstanding tail.
- **Fix.** `DocumentEpochs` also requires an origin of the current epoch in the document's record. It reads that record only for an item
  that would otherwise wait, and whose document has a position in the current epoch.
- **Same mistake.** The creates of a stream and the tails of two former leaders take the same path.
- **Cost.** A snapshot for each record with such an item, while a tail is outstanding.
- **Test.** `OutstandingTailTest.versionThatAJoinLogsInThisEpochDecidesNothing`.
