# undelete-2: the entries of a restored conflict stream are erased

Status: open

- **Found by** a model tester of undelete and snapshots. Kind: lost data. It needs no fault beyond the failover that causes the conflict.
- **Promise.** A restore keeps the documents of its snapshot (snapshots.md, undelete.md). A conflict entry stays until its document or index is deleted (tail-recovery.md).
- **How it shows.** A snapshot has an index and `convoy-conflicts`. Both are restored under their names, as after the loss of every region. The conflict
  stream has its entry when the restore returns, and none two seconds later. That entry was the only copy in the cluster of an acknowledged version
  which a merge had displaced. The snapshot still has it.
- **Cause.** An entry names its index by UUID, and a restore gives the index a new one. `ConflictErasure` takes an absent UUID for a deleted index.
- **Related.** By the same rule, a deletion erases the index's entries at once, and an undelete does not bring them back. That follows the manual, and was not run.
- **Possible fix.** Resolve an entry's UUID through `source_uuid` too. The conflict stream can be published before the index, so a running restore must count as well.
- **Script.** `system-tests/cases/snapshots/undelete_2_restored_conflict_entries_are_erased.py`
