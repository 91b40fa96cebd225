# residual-23: an event that was sent to two leaders survives the deletion of its earlier copy

Status: fixed

- **Found by** a model's reading of [history-8](history-8-older-deletion-removes-later-event.md), and shown by a test of the real classes. Kind: wrong answer.
- **How it showed.** Two leaders store one event in different generations. Before the duplicate is removed, a client deletes only the copy in
  the earlier generation, and the other stays.
- **Cause.** A tombstone did not say whether the other copy was a retry or followed an earlier delete.
- **Fix.** On the leader that stored the retry, the delete waits for the removal, and then gets 404 for the removed copy. A later leader's tombstone
  removes the retry if no generation has a delete of the id up to the retry's epoch (`Lifetime.firstDelete`), once that epoch is proven.
  `DocumentChecker` now expects [the model](../event-model.md).
- **Limit.** The retry stays if the delete is from before feature level 3, if the loss of the retry's leader was accepted, or if `accept_loss` ended
  the wait. An earlier delete may then be missing, and removing a new event would lose data.
- **Cost.** That of [residual-21](residual-21-condition-on-imported-duplicate.md), and a change of the stored format.
- **Tests.** `DuplicateRemovalTest.deleteByALaterLeaderRemovesARetryUnlessAnEarlierDeleteMadeItANewEvent` and
  `OutstandingTailTest.everyWriteToAnImportedEventWaitsForTheRemovalOfDuplicates`.
