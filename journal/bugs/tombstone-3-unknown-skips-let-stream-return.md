# tombstone-3: a deleted stream returns if the promoted follower cannot tell which names it skipped

Status: suspected

- **Kind.** Wrong answer. Found by the model that fixed [regioncheck-2](regioncheck-2-deleted-stream-returns.md), by reading, and not reproduced.
- **Conditions.** Those of regioncheck-2, and one of: a limited certificate, patterns that merely overlap, more than 64 skipped names that the
  patterns select, or a last catalog snapshot from before feature level 3.
- **Cause.** `FollowedNames.mayHaveSkipped` then holds for every name, so the tombstone spares the former leader's stream. That is deliberate: the
  follower may never have had that stream, and its deletion would lose data.
- **Fixed part.** The simulator showed the case of a partial leader with `--local`. Its follower now records the intersection of both clusters' patterns,
  as does a follower whose patterns change. Expressions that merely overlap, such as `a*` and `*z`, leave nothing. No cost. The test is
  `TombstoneScopeTest.followerOfAPartialLeaderDeletesANameThatBothFollowed`.
- **Related fix.** `PendingDeletions.copyTombstone` dropped `is_expiry`, so another leader would have applied the copy as a user's deletion. The test is
  `TombstoneScopeTest.tombstoneOfARenamedExpiredIndexRemainsAnExpiry`.
