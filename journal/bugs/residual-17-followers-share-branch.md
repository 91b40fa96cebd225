# residual-17: two followers can write under one branch, so a merge of their unfollowed copies drops writes

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** Two followers get the same branch offset, which has a probability of 2^-20. Both write to an unfollowed copy of one index,
  and the copies are merged.
- **Cause.** `Branch.of` derives the offset from the cluster's first UUID. With equal offsets, each cluster's marks can cover the other's
  records.
- **Remains from** [catalog-2](catalog-2-unfollow-then-failover.md).
- **Fix.** A follower compares its offset with those of the members in each catalog of the leader. If one is equal, it stores a shift
  that its name's rank determines. The later of the two learns of the other with its first catalog, before it can unfollow anything.
- **Same mistake.** Fixed: a leader's next incarnation could equal a follower's own, if it began within two seconds of the last. It skips those values.
- **Cost.** None. The shift only rises, so the follower's branch does too.
- **Test.** `LocalIndexTest.followersWithOneOffsetWriteInDifferentBranches` and `leaderDoesNotBeginTheIncarnationInWhichAFollowerWrites`.
