# residual-8: during an upgrade, `_delete_by_query` on a follower can delete documents of a new index of the same name

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** The leader runs 034bf420. While a follower runs `_delete_by_query`, the index is deleted and loaded again with the same
  ids in the same order.
- **Cause.** That leader ignores the UUID of the pinned index, and the new index repeats `_seq_no` and `_primary_term`.
- **Remains from** [search-11](search-11-delete-by-query-recreated-index.md).
- **Fix.** Below feature level 3 a follower does not forward an item that names an index UUID. It keeps its 403, which names the leader.
- **Same mistake.** Within one cluster the upgraded coordinator checks the UUID itself.
- **Cost.** Until the upgrade has ended, `_delete_by_query` on followed indices must be sent to the leader.
- **Test.** `ForwardedWriteTest.itemOfAPinnedIndexIsNotSentToALeaderThatMayIgnoreItsUuid`.
