# residual-8: during an upgrade, `_delete_by_query` on a follower can delete documents of a new index of the same name

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The leader runs 034bf420. While a follower runs `_delete_by_query`, the index is deleted and loaded again with the same
  ids in the same order.
- **Cause.** That leader ignores the UUID of the pinned index, and the new index repeats `_seq_no` and `_primary_term`.
- **Remains from** [search-11](search-11-delete-by-query-recreated-index.md).
