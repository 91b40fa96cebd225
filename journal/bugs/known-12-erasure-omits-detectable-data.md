# known-12: `_erasure` reports completion beside a late upload, an old object version or a pinned tail

Status: fixed

- **Found by** a model's review of the admitted limits. The first and the last were then shown on real processes. Kind: wrong answer.
- **How it showed.** `_erasure` answered `pending: false` while the deleted document was in one of these:
  1. A chunk that the store had accepted after the collection, which stayed until the next listing, at most 6 hours later.
  2. A version behind a delete marker, which an earlier release or a failed deletion had left in a bucket with versioning.
  3. A point in time on a former leader, whose tail had been rolled back.
- **Cause.** The report relied on the last collection, which lists only current versions. It compared a pin with the copy's garbage, and no copy counts a rolled-back tail.
- **Fix.** Once a shard with deleted documents is otherwise erased, each `_erasure` makes its primary list the shard, with all versions, and delete the garbage. The store is pending unless that succeeds within 5 s.
  A node is listed, with `blocked_by: search_context`, while it has a pin whose log its copy does not cover.
- **Cost.** One listing per request and shard that has ever deleted or replaced a document, 16 at a time on each node. Such a shard is pending while the store is down.
  A pin also counts while its node has no started copy to compare it with, as after a move.
- **What remains.** Nothing can detect [an upload that has yet to arrive](../erasure-limits.md). The tombstones, and the snapshots in repositories, are kept on purpose; the manual says so, and `_erasure` names the repositories.
  A follower's shard without a deleted document is not listed on request, so a late upload of its rolled-back tail waits for the periodic listing.
- **Tests.** `system-tests/cases/objects/known_12_erasure_omits_late_object.py`, `system-tests/cases/objects/known_12_erasure_omits_pinned_tail.py`,
  `ObjectCommitStoreTest.objectThatArrivesAfterACollectionIsDeletedOnRequest`, and on MinIO `ObjectStoreTest.deletesEveryVersionInAVersionedBucket`.

## Review

A model that had not written the argument tried to refute it. What remains stands. On real processes, 256 compacted shards were listed in 0.2 s, were pending within 5.1 s while the store was paused, and a scroll that began after the compaction blocked nothing in either region.
By reading, a late listing also counts as a success if `GarbageRules.listGarbage` selects nothing because the manifest is damaged or objects are retained. That was not run.
