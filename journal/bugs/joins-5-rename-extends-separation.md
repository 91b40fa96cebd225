# joins-5: after a rename, a leader's delete in a formerly unfollowed index leaves a version

Status: fixed

- **Found by** the simulator, with `--local --seed 90000666` at 43a9ebe2. It was not run on real processes. Kind: wrong answer.
- **How it shows.** East unfollows an index, is promoted in epoch 2, and deletes an id. West leads epoch 3, and adopts the index under a recovered name. Home's
  version of that id, from epoch 1, stays in the conflict stream. By reading, it stays visible if nobody writes the id again.
- **Cause.** `UnfollowedCopies.getPromotionBranch` took the index's origin for its promotion, but a rename renews the origin. The report of a member that lacked the
  unfollow raised `separate_until` to epoch 3, so the delete counted as one of a separate copy.
- **Fix.** A plain index uses its origin from before any rename. It has no cost.
- **Second fix.** A renamed generation had the same fault. Its promotion clears the origin of its stream, so the one that a rename sets is that of the promotion.
- **Test.** `DeleteBoundaryTest`
