# simulator-2: a deleted index is merged into its successor if another follower reports before the former leader

Status: fixed

- **Found by** a model that tried to reproduce simulator-1, and shown on real processes.
- **Kind.** An acknowledged deletion is undone. Trigger: a promotion without a group, with two followers that were cut off at different times.
- **How it shows.** Home creates `orders`, which only west copies, and deletes it while west is cut off too. East is promoted and creates its own `orders`.
  West reports, and then home. East's index keeps home's deleted documents. If home reports first, they stay deleted.
- **Cause.** East joins west's copy into its own index as soon as it has that tail. The tombstone arrives later, and a join cannot be undone.
- **Seed.** 20025210 at 00fa1797: a restored leader had forgotten its own deletion, and joined the index although the tombstone had arrived.
- **Fix.** `DeferredJoins`: the join waits while a former leader has not reported and some member's changes are unmerged. Until it starts, a tombstone
  deletes the hidden index alone, after the usual check for later writes. A tombstone that arrives after the start is seeds-2.
- **Cost.** After a promotion without a group or after a restore, the hidden index's documents appear only once the wait has ended, at the latest with `accept_loss`.
  Reads are `incomplete` in that time anyway. One new field, `is_join_deferred`, from feature level 3 on. Earlier joins are not repaired.
- **Test.** `DeferredJoinTest`
- **Script.** `system-tests/cases/catalog/simulator_2_deleted_index_is_merged_before_its_tombstone.py`
