# bucket-1: a former primary's late upload escapes erasure

Status: open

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

## Proposed fix, untested

Stop an upload when its term ends. After a failed upload, let the uploader call `GarbageCollector.collectShard` once its state is current, and
report its copy in `_erasure` until then. A PUT that the client has given up can still take effect, so let the primary also collect once more,
some minutes after each recorded collection.

## Same mistake

`ObjectCommitStore.importCommit` and `PrefixRollback` write objects in the same way. The periodic sweep covers only deleted shards.

## Test

`system-tests/cases/objects/bucket_1_late_upload_escapes_erasure.py`
