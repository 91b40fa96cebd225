# archive-4: a restored index answers as complete although a merged value is not indexed

Status: fixed

- **Found by** a model tester of the fixes of snapshots, on real processes. Kind: wrong answer. It takes the failover of [known-19](known-19-conflicting-mappings-hide-document.md), and a restore.
  That file lists restores as not covered; this is the reproduction.
- **Promise.** A search that can read a field with an unindexed value is `incomplete` until `accept_loss` (tail-recovery.md).
- **How it shows.** An `exists` query with `max_staleness=0` gets 503 on the merged index. After a deletion and an undelete, it gets 200 without the document, and health has no problem.
- **Cause, by reading.** `unindexed_values` is part of the leadership. No snapshot holds it, and `RestoredIndices.publish` gives the new index no entry.
- **Fix.** Both kinds of snapshot keep an index's paths in `DetachedIndex.unindexed_paths`, and the publication records them for the new UUID. An `accept_loss` after the snapshot has to be repeated.
- **Script.** `system-tests/cases/snapshots/archive_4_restore_forgets_unindexed_values.py`
