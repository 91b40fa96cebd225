# residual-27: after a failover, a version 1 token of a repeated `_delete_by_query` does not cover the earlier deletions

Status: fixed

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** The deletions are in a former leader's tail. A read with the token has `allow_incomplete=true` or follows `accept_loss`.
- **Cause.** A token of version 1 has no branch, so it cannot name the leader that acknowledged the deletions.
- **Remains from** [merge-7](merge-7-repeated-delete-by-query-token.md).
- **Fix.** Such a token has epoch 0 and names no leader, so it stands for all of them. After a failover it gets 503 while the catalog is
  incomplete, also with `allow_incomplete`, and while any earlier epoch lacks its proof.
- **Same mistake.** The rule also covers the tokens that 034bf420 gives out for this request. Feature level 1 keeps no record of an
  accepted loss, so there only the incomplete flag counts.
- **Cost.** After any `accept_loss`, those old tokens always get 503.
- **Test.** `MinCheckpointTest.tokenOfAllWritesWithoutALeaderNeedsTheProofOfEveryEpoch`.
