# journal-13: a second merge of a joiner's index voids the index's acknowledged deletion

Status: fixed

- **Found by** a model tester of the admitted limits, at 034bf420.
- **How it showed.** Home merged west's `orders` into its own while east lagged. East was cut off, `DELETE /orders` got 200, and east was promoted by force.
  No client wrote, but after the reconnection both documents were in all three regions.
- **Cause.** A new leader repeats the merge. It stored the joiner's documents as writes of its own branch, which `DeletionCheck` took for later writes.
- **Fix.** The adoption gives the hidden index a branch of its own, between two incarnations (`JoinRecords.assignBranch`). Every merge joins the documents
  as puts of that branch, so they order after the leader's earlier writes and before all later ones, whoever merges them and when.
- **Rejected.** Leaving the merge's records out of the deletion check would not fix the next point, and compaction removes the records' boundaries. Letting the
  repeated merge wait for the former leader does not help after `accept_loss`.
- **Same mistake.** The repeated merge also undid the former leader's deletes and updates of those documents, and the first merge overwrote what clients
  wrote between the adoption and the merge. Both are fixed with it.
- **Cost.** Two incarnations for each such index. It needs feature level 3 at the adoption.
- **Test.** `TailImportTest.repeatedMergeOfAJoinerUndoesNoLaterWriteAndVoidsNoDeletion`,
  `JoinerIndexTest.hiddenIndexGetsABranchBetweenTheEarlierAndTheLaterWrites`, and `system-tests/cases/journal/journal_13_second_merge_voids_deletion.py`.
