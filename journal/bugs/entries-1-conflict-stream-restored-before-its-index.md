# entries-1: a conflict stream that is restored before its indices loses their entries

Status: fixed

- **Found by** the reading of the fix of [undelete-2](undelete-2-restored-conflict-entries-are-erased.md), and then shown on real processes. Kind: lost data, which the snapshot still has. It needs no fault.
- **Promise.** A restore keeps the documents of its snapshot, and a conflict entry stays until its document or index is deleted.
- **How it showed.** `convoy-conflicts` is restored, and `orders` ten seconds later. The entry is gone by then. A failed restore of the index has the same effect.
- **Cause.** `ConflictErasure` took an index that is absent and not being restored for a deleted one.
- **Same kind, by reading.** An entry of a hidden index named a UUID that no restored index listed. A restore also dropped `separate_until`, so a delete from an unfollowed copy erased an entry that it had spared.
- **Fix.** A restored entry of an absent index is erased only if that index was deleted after the stream's restore, which `RestoredConflicts` records. A restored index lists the UUIDs of its hidden indices,
  and keeps `separate_until`, at most up to the branch of the restore.
- **Cost.** While the conflict stream has a restored generation, about 100 bytes of catalog for each deleted index that is older than its write index. The entries of an index that is never restored stay until they are deleted.
- **Rejected.** Refusing to restore the stream without its indices: the request cannot tell which indices the entries name.
- **Tests.** `RestoresTest.restoredConflictEntriesAwait*` and `restoredIndexKeepsWhatItsConflictEntriesDependOn`
- **Script.** `system-tests/cases/snapshots/entries_1_conflict_stream_restored_before_its_index.py`
