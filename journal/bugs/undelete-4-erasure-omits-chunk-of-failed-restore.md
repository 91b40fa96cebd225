# undelete-4: `_erasure` omits the chunk that a failed restore is still uploading

Status: fixed

- **Found by** a model tester of undelete and snapshots. Kind: wrong answer. It needs no fault.
- **Promise.** The objects of a failed restore are deleted (undelete.md). `_erasure` lists a store that may still hold data of a deleted index, unless the sender
  of a write has died or repeated it (compaction.md).
- **How it shows.** A deleted index's snapshot is purged while its restore uploads a chunk of 1 MB. `_erasure` answers `pending: false`, and 20 s later the cluster's
  store has the purged documents. They should stay until the next full sweep, which runs every 10 minutes. `DELETE /_restore/{id}` has the same effect.
  In one run, a switchover during a restore also left such a chunk.
- **Cause.** The sweeper lists the target's directory as soon as the restore has failed. `isSweepPending` does not count the node's running `restoreCommit`, and
  a copy that ends after its restore asks for no further sweep.
- **Fix.** After each copy, its node passes a read barrier and deletes the directory if the restore has failed. After an I/O error it repeats that 30 s later, like any abandoned write.
  `isSweepPending` counts the running and the unchecked copies whose directory is not in use.
- **Cost.** One read barrier per copied shard.
- **Rejected.** Deleting every unused directory there would bypass the sweep's protection of indices that a boot has forgotten. So if two nodes copy one shard, and the
  index is published and purged before the slower one ends, its chunk still waits for the full sweep.
- **Test.** `ObjectCommitStoreTest.restoreCopyDeletesItsObjectsOnlyIfTheRestoreHasFailed`
- **Script.** `system-tests/cases/snapshots/undelete_4_erasure_omits_chunk_of_failed_restore.py`
