# residual-27: after a failover, a version 1 token of a repeated `_delete_by_query` does not cover the earlier deletions

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The deletions are in a former leader's tail. A read with the token has `allow_incomplete=true` or follows `accept_loss`.
- **Cause.** A token of version 1 has no branch, so it cannot name the leader that acknowledged the deletions.
- **Remains from** [merge-7](merge-7-repeated-delete-by-query-token.md).
