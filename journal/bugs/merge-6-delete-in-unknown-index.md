# merge-6: a delete has no effect if its index exists only in the former leader's tail

Status: fixed

- **Found by** a model tester of merges.
- **How it showed.** The new leader answered 404 to a delete in an index that only the former leader had, and the document appeared after the
  merge. In a known index the same 404 deletes it.
- **Cause.** A delete creates no index, so `WriteTarget` failed it and no tombstone was logged.
- **Fix.** While an epoch is unproven, such a delete waits as in merge-8, and runs once the index is adopted.
- **Same mistake.** An unknown backing index takes the same path.
- **Rejected.** Creating the index for the tombstone would fail for a backing index, and for another shard count.
- **Cost.** A delete with a misspelled index gets 503 after its timeout while a former leader is dark. It needs feature level 3.
- **Test.** `BulkWriteTest.deleteInAnUnknownIndexWaitsUntilTheIndexIsAdopted`.
