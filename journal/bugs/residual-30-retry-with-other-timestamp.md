# residual-30: a retry with another `@timestamp` can stay beside its first attempt after a merge

Status: fixed

- **Found by** a model's reading of [history-9](history-9-repeated-delete-removes-new-event.md) and [merge-1](merge-1-stale-retry-window.md), and shown by a
  test of the real classes. Kind: wrong answer.
- **How it showed.** Two leaders store the attempts in different generations, and a still later leader updates the first before the merge. Both stay.
- **Cause.** A live document of an earlier generation superseded only a copy with its `@timestamp`, since the other might follow a delete.
- **Fix.** It also supersedes by id inside the retry window, once the merged tails show that no delete preceded the other copy. See
  [the model](../event-model.md).
- **Not a fault.** A merge can shrink a window that 034bf420 had widened, since that release did not record why a generation was in it. The id alone conflicts only
  inside the window, and a replay is promised to be stored once only with its `@timestamp`. Keeping such a window would lose events, as in merge-1.
- **Test.** `DuplicateRemovalTest.updateByALaterLeaderRemovesARetryWithAnotherTimestamp`. The fixture of `updateInAnEarlierGenerationLeavesAnotherEventOfItsId`
  lacked the delete of history-9, without which it described this bug. It now has that delete.
- **Cost.** None. The rule runs only in a merge.
