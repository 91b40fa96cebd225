# seeds-2: a deletion that arrives after `accept_loss` does not remove documents that were joined into another index

Status: open

- **Found by** a model that fixed simulator-2, and shown on real processes.
- **Kind.** An acknowledged deletion is undone. Trigger: that of simulator-2, and a former leader that returns after `accept_loss`.
- **How it shows.** East joins west's copy of `orders` into its own after `accept_loss`. Home returns with the tombstone, and the documents stay.
- **Cause.** `accept_loss` gives up the former leader's changes, so the join must start. Late changes are still merged, but a join cannot be undone.
  From the code, the same holds for a tombstone of an epoch that the leader has not heard of.
- **Fix.** None was tried. The target's primaries would have to delete each document whose versions all come from the hidden index. Origins alone
  do not show that, because they name a branch and no index.
- **Script.** `system-tests/cases/catalog/seeds_2_deletion_after_accepted_loss_misses_joined_index.py`
