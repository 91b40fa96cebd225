# rejoin-3: a delete with an external version creates an index beside the tail's, and its document stays

Status: fixed

- **Found by** a model tester of the fixes of merges, on real processes. Kind: deleted data stays. Trigger: one failover. The fix of [connector-2](connector-2-versioned-delete-before-index-exists.md) caused it: the script passes on 0.4.0.
- **Promise.** A write whose outcome depends on a tail waits, and then gets 503 (documents.md). A later leader's delete removes the document, even if it answered 404 (tail-recovery.md).
- **How it shows.** Only the former leader has the alias `orders` and version 1 of a document. The successor acknowledges a delete with version 2, and creates the index `orders` for its tombstone.
  The merge makes that index a second member of the alias. Complete searches have the deleted document, and every get through the alias answers 400. A delete without a version gets 503, and its retry succeeds.
- **Also seen.** If the tail has an index of that name with two shards, the new one with one shard takes the name. The document stays in `NAME-recovered-...`, and fresh reads of `NAME` get 503. That needs no alias, so by reading it also happens in a group.
- **Cause.** `WriteTarget.shouldBeCreated` returns for a delete before it tests `OutstandingTails.awaitsFormerLeader`. A put is still read through the name after such a merge, but a tombstone has no effect in another index.
- **Fix.** While a former leader is awaited, a leader creates nothing for a delete, which waits as in 0.4.0. If the name is still missing after the merge, it gets 503, and its retry creates the index.
- **Not covered.** After a put has created the index, a delete goes there, and misses a document of the tail if the merge keeps the two apart. Health then reports `split_name` or `recovered_member`.
- **Test.** `TargetResolutionTest.versionedDeleteCreatesNothingWhileAFormerLeaderIsAwaited`
- **Script.** `system-tests/cases/catalog/rejoin_3_versioned_delete_misses_alias_of_tail.py`
