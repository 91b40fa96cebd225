# bucket-6: `_erasure` omits a deleted document of a former leader's tail

Status: open

Found by a model tester of the object store. Kind: wrong answer. Trigger: a region failover.

## Promises

- A deleted or replaced document leaves every region's logs and store within twice the erasure delay plus compaction time.
- `_erasure` lists each shard that may still hold such a document.

## How it shows

A leader that is cut off stores a document. The promoted follower deletes that id, and the merge honors the delete. Both regions report
`pending: false`, and the former leader's write-ahead log still holds the document, for up to an hour. If the deletion of the replaced objects
fails once, its store holds the document too, until the shard's next upload.

## Cause

The document never enters the new leader's log, so no copy counts garbage. The rollback replaces the former leader's copy, but requests no
erasure of its log, and nothing records that the store needs a collection. `ErasureReport` looks only at the current copy's `lastGarbageEnd`.

## Proposed fix, untested

When a rebuild replaces a copy, call `LogRetention.requestErasure`, and report the copy until that has finished. Retry a failed
`ObjectCommitStore.collectReplacedObjects`, and report the store meanwhile.

## Same mistake

[operator-12](operator-12-erasure-omits-drained-node.md) concerns the log of a removed copy.

## Test

`system-tests/cases/objects/bucket_6_rolled_back_tail_escapes_erasure.py` shows the log.
