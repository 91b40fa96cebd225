# rejoin-3: a delete with an external version creates an index beside the tail's, and its document stays

Status: open

- **Found by** a model tester of the fixes of merges, on real processes. Kind: deleted data stays. Trigger: one failover. The fix of [connector-2](connector-2-versioned-delete-before-index-exists.md) caused it: the script passes on 0.4.0.
- **Promise.** A write whose outcome depends on a tail waits, and then gets 503 (documents.md). A later leader's delete removes the document, even if it answered 404 (tail-recovery.md).
- **How it shows.** Only the former leader has the alias `orders` and version 1 of a document. The successor acknowledges a delete with version 2, and creates the index `orders` for its tombstone.
  The merge makes that index a second member of the alias. Complete searches have the deleted document, and every get through the alias answers 400. A delete without a version gets 503, and its retry succeeds.
- **Also seen.** If the tail has an index of that name with two shards, the new one with one shard takes the name. The document stays in `NAME-recovered-...`, and fresh reads of `NAME` get 503. That needs no alias, so by reading it also happens in a group.
- **Cause, by reading.** `WriteTarget.shouldBeCreated` returns for a delete before it tests `OutstandingTails.awaitsFormerLeader`. A put is still read through the name after such a merge, but a tombstone has no effect in another index.
- **Suggested fix.** While a former leader is awaited, a leader creates nothing for a delete. `getWritableIndex` then lets it wait, and `resolveItemsAgain` already answers 503 if the name is still missing.
- **Script.** `system-tests/cases/catalog/rejoin_3_versioned_delete_misses_alias_of_tail.py`
