# liveness-3: a cluster keeps the copies of a deleted index after further promotions

Status: fixed

- **Found by** `--local`, which failed `LIVENESS` in 7 of 2,000 seeds, and `--reunions` in 4 of 2,000: copies do not become idle. Kind: stall. No write is lost.
- **Trace.** One seed was read. A follower still has two retained deletions 80 s after the last promotion, and the leader never sets `final_deletions_epoch`.
  At its promotion, that leader held a retained deletion from another leader's earlier epoch.
- **Cause.** A leader that lacks the mark of a retained deletion awaits the members' marks of the first change of its own branch. The fix of [undelete-10](undelete-10-mirrored-deletion-drops-tail.md) made that empty
  change only once no deletion was voidable, so on a leader without other changes each waited for the other, until the lease period ended. That fix had passed 300 seeds of each mode, which was too few.
- **Fix.** The leader makes the change whenever its deletions are not final. A follower's retained copies now also become idle.
- **Test.** `RetainedTailsOfThirdClustersTest`
