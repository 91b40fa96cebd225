# simulator-2: a deleted index is merged into its successor if another follower reports before the former leader

Status: open

- **Found by** a model that tried to reproduce simulator-1, and shown on real processes.
- **Kind.** An acknowledged deletion is undone. Trigger: a promotion without a group, with two followers that were cut off at different times.
- **How it shows.** Home creates `orders`, which only west copies, and deletes it while west is cut off too. East is promoted and creates its own `orders`.
  West reports, and then home. East's index keeps home's deleted documents. If home reports first, they stay deleted.
- **Cause.** East joins west's copy into its own index as soon as it has that tail. The tombstone arrives later, and a join cannot be undone.
- **Script.** `system-tests/cases/catalog/simulator_2_deleted_index_is_merged_before_its_tombstone.py`
