# residual-22: a merge of an index that was unfollowed before the upgrade can keep the older version of a document

Status: dismissed

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs.
- **Conditions.** Before feature level 3, a follower unfollowed an index, and both sides wrote one id. The copies are then merged. The
  displaced version goes to `convoy-conflicts`.
- **Cause.** Both logs use one branch, so the join orders the two sides by their sequence numbers.
- **Remains from** [catalog-2](catalog-2-unfollow-then-failover.md).
- **Dismissed.** It breaks no promise. A merged document is promised to be the result of both sides' operations in origin order, with each
  displaced version in `convoy-conflicts`. `RepeatedOriginsTest.everyDisplacedVersionIsAConflictAndTheHolderFollows` shows both for this case.
- **No better order exists.** The two copies exchange nothing after the unfollow, and a log has no times. Two runs in which the writes
  happen in opposite real order therefore leave the same files. At feature level 3 the order is not that of real time either.
- **Deletes** were the part that lost data, and [residual-3](residual-3-delete-in-unfollowed-copy-at-join.md) fixes them.
