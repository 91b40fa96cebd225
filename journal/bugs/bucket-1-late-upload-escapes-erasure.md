# bucket-1: a former primary's late upload escapes erasure

Status: fixed

Found by a model tester of the object store. Kind: wrong answer. Trigger: one slow request during a change of the primary.

## Promises

- A deleted or replaced document leaves every region's store within twice the erasure delay plus compaction time.
- `_erasure` lists each shard that may still hold such a document.

## How it shows

The store delays a primary's PUT of a chunk, and another copy becomes the primary. A document of that chunk is deleted, and the shard is
compacted. The PUT arrives after the collection. `_erasure` reports `pending: false`, and the chunk stays in the bucket.

## Cause

A shard's objects are listed only for an upload, a compaction or a released pin. Nothing lists an idle or sealed shard again. The former
primary also continues its upload after its term has ended, and deletes nothing when the controller refuses the commit. A node that is paused
or cut off during an upload therefore writes its remaining chunks whenever it returns.

## Fix

- An upload stores no further chunk once its node knows that the term has ended.
- After a failed upload or import, the node collects the shard's garbage with a current state, at once and again after 30 s.
- `_erasure` lists the store until then, and while a node other than the primary is still storing objects.
- The primary of a shard that was compacted, or that follows, collects again 5 to 10 minutes after each collection and each change of the
  primary, and then every 6 hours.

The last rule covers a request that takes effect after its sender has died, or has repeated it successfully. No node can know of such a
request, so `_erasure` cannot list it.

Cost: two listings per failed upload, and four a day per compacted or following shard.

## Same mistake

Imports and `PrefixRollback` store their commits through the same `ObjectCommitStore.storeCommit`. `collectGarbage` failed for ever on a
missing manifest. It now reports the manifest, and the primary uploads it again.

## Test

`ObjectCommitStoreTest.formerPrimaryDeletesAndReportsItsLateUpload` and `collectionReportsAMissingManifest`,
`StoreMaintenanceTest.objectThatArrivesAfterACollectionIsDeleted`, and `system-tests/cases/objects/bucket_1_late_upload_escapes_erasure.py`.
