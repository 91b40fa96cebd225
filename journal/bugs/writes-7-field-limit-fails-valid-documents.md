# writes-7: valid documents get 400 when other documents reach the total field limit

Status: fixed

- **Found by** a model tester of the write path.
- **How it showed.** Four concurrent bulks each had one document with 20 new fields and 50 without any, under a limit of 30. Of 2,000
  documents without a new field, 1,300 got 400, which shippers drop.
- **Cause.** Each batch passed against the primary's mapping, and the controller refused the later updates. `PrimaryWrites` gave that
  error to the whole batch.
- **Fix.** After a refusal the primary catches up with the controller and validates again, so that only items beyond the limit fail. If
  it still needs the refused update, `ShardWriter.prepareWithoutNewFields` gives the error to the items with new fields and logs the rest.
- **Same mistake.** A full catalog's 429 takes the same path. A batch that needs over 100 catalog updates got 400, and is now retried.
  A 403 or 404 of the command concerns the index, so it still fails every item.
- **Cost.** One more Raft entry and validation after a refusal.
- **Test.** `DataNodeTest.refusedMappingUpdateFailsOnlyTheItemsWithNewFields` and `writeIsValidatedAgainstTheMappingThatCausedARefusal`.
