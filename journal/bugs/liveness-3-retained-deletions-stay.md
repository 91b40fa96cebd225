# liveness-3: a cluster keeps the copies of a deleted index after further promotions

Status: suspected

- **Found by** `--local`, which failed `LIVENESS` in 7 of 2,000 seeds, and `--reunions` in 4 of 2,000: copies do not become idle. Kind: stall. No write is lost.
- **Trace.** One seed was read. A follower still has two retained deletions 80 s after the last promotion, and the leader never sets `final_deletions_epoch`.
  At its promotion, that leader held a retained deletion from another leader's earlier epoch.
- **Cause.** Not found. That field came with the fix of [undelete-10](undelete-10-mirrored-deletion-drops-tail.md), and 300 seeds passed just before it.
