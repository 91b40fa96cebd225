# residual-22: a merge of an index that was unfollowed before the upgrade can keep the older version of a document

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** Before feature level 3, a follower unfollowed an index, and both sides wrote one id. The copies are then merged. The
  displaced version goes to `convoy-conflicts`.
- **Cause.** Both logs use one branch, so the join orders the two sides by their sequence numbers.
- **Remains from** [catalog-2](catalog-2-unfollow-then-failover.md).
