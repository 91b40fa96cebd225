# undelete-2: the entries of a restored conflict stream are erased

Status: fixed

- **Found by** a model tester of undelete and snapshots. Kind: lost data. It needs no fault beyond the failover that causes the conflict.
- **Promise.** A restore keeps the documents of its snapshot (snapshots.md, undelete.md). A conflict entry stays until its document or index is deleted (tail-recovery.md).
- **How it shows.** A snapshot has an index and `convoy-conflicts`. Both are restored under their names, as after the loss of every region. The conflict
  stream has its entry when the restore returns, and none two seconds later. That entry was the only copy in the cluster of an acknowledged version
  which a merge had displaced. The snapshot still has it.
- **Cause.** An entry names its index by UUID, and a restore gives the index a new one. `ConflictErasure` takes an absent UUID for a deleted index.
- **Related.** By the same rule, a deletion erases the index's entries at once, and an undelete does not bring them back. That follows the manual, and was not run.
- **Fix.** A restored index lists its `former_uuids`. An entry whose index is absent refers to the indices that list its UUID, and is erased once each of them, or its
  document, is deleted. A running restore counts as such an index, because the conflict stream can be published first. One request starts all its restores in one transaction.
- **Cost.** 8 bytes of catalog per index and restore, and one scan of the indices per poll for each absent UUID that entries name.
- **Rejected.** `source_uuid` names only the first index of a chain of restores, so the entries of a restored index would be lost in the next restore.
  Rewriting the entries' ids would make a restore decode documents.
- **What remained** is fixed by [entries-1](entries-1-conflict-stream-restored-before-its-index.md).
- **Tests.** `DuplicateRemovalTest.entryOfAnAbsentIndex*`, `RestoresTest.restoredIndexListsItsUuidBeforeEachRestore`
- **Script.** `system-tests/cases/snapshots/undelete_2_restored_conflict_entries_are_erased.py`
