# overlap-2: a late tail of a hidden index may restore replaced versions in a promoted unfollowed copy

Status: fixed

- **Found by** a model tester of the fix of [collision-2](collision-2-alias-of-promoted-unfollowed-copy.md), by reading. Kind: lost data. A test with the real engine and merge reproduces it; no run on real processes has.
- **Trigger.** That of collision-2. In addition, east replaces a document that home wrote after the unfollow, and erases another one in the hidden index.
  West's tail of that hidden index then ends after its last join of east's own index.
- **Cause.** The erasure gives the hidden index a mark that covers east's writes to the target. `PageJoin.removeSharedBranches` ignored it only between two indices.
  For the tail, `SeparateDeletes.wasDeleted` then takes east's version for a deleted one, and home's replaces it without a conflict entry.
- **What limits it.** Each later tail of east's index, and each promotion, repeats the join, which restores east's version.
- **Attempts.** Two runs on real processes, with 80 and 250 documents of 1 MiB, cut east off while one of its tails was outstanding. Neither lost a version.
  Neither showed that the tail exported those documents after the last join.
- **Fix.** A tail's join ignores the marks of the index's `hidden_branches` too.
- **Cost.** A version of such a branch counts as unseen even if it was seen. It can get a needless conflict entry, or survive an unfollowed copy's delete.
- **Rejected.** Changing only `wasDeleted`. The same false mark also suppresses a conflict entry, and lets `limitDelete` apply a delete to an unseen version.
- **Test.** `SeparateDeletesTest`
