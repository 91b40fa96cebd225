# position-3: `_erasure` omits a deleted document that a restored shard retains in the store

Status: fixed

- **Found by** a model tester of [commit-1](commit-1-restored-compacted-shard-names-deleted-commit.md). 034bf420 passes the script, which sends a `_flush` after the restore.
- **Kind.** Erasure and a wrong answer. Trigger: the restore of a cluster.
- **Promises.** A deleted document leaves the store within twice the erasure delay. `_erasure` lists each shard that may still hold one.
- **How it shows.** A document is put, flushed and deleted (200) after a backup. The backup is restored, with `mark_restored` and `accept_loss`. Three erasure
  delays later an object still holds the source, and `GET /_erasure` answers `"pending": false`.
- **Cause.** `retains_objects` has no time limit, and `_erasure` ignores it. commit-1 names the retention as a cost, but `docs/compaction.md` does not
  list it among the causes of a later erasure.
- **Fix.** `_erasure` lists such a shard, with `blocked_by: restore`, and the manual names the cause. The retention has no time limit, since those objects can be the
  last copy of acknowledged writes.
- **Cost.** On an idle restored shard, erasure waits for an operator's `_forcemerge`.
- **How to avoid it.** Send `_forcemerge` after a restore.
- **Script.** `system-tests/cases/objects/position_3_retained_commit_is_never_erased.py`
