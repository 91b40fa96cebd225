# undelete-4: `_erasure` omits the chunk that a failed restore is still uploading

Status: open

- **Found by** a model tester of undelete and snapshots. Kind: wrong answer. It needs no fault.
- **Promise.** The objects of a failed restore are deleted (undelete.md). `_erasure` lists a store that may still hold data of a deleted index, unless the sender
  of a write has died or repeated it (compaction.md).
- **How it shows.** A deleted index's snapshot is purged while its restore uploads a chunk of 1 MB. `_erasure` answers `pending: false`, and 20 s later the cluster's
  store has the purged documents. They should stay until the next full sweep, which runs every 10 minutes. `DELETE /_restore/{id}` has the same effect.
  In one run, a switchover during a restore also left such a chunk.
- **Cause.** The sweeper lists the target's directory as soon as the restore has failed. `isSweepPending` does not count the node's running `restoreCommit`, and
  a copy that ends after its restore asks for no further sweep.
- **Possible fix.** Keep `_erasure` pending while such a copy runs, and let its node collect the directory afterwards.
- **Script.** `system-tests/cases/snapshots/undelete_4_erasure_omits_chunk_of_failed_restore.py`
