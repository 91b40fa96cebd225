# bucket-6: `_erasure` omits a deleted document of a former leader's tail

Status: fixed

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

## Fix

A copy that a rebuild replaces is erased and reported like the removed one of [operator-12](operator-12-erasure-omits-drained-node.md), whether
or not any copy counts garbage. A failed deletion of replaced objects is repeated until it succeeds, and `_erasure` lists the store meanwhile.
It also lists the store while a reader pins a follower's replaced commit.

A node that restarts forgets its failed deletions, so each new primary of a following shard collects its garbage once, and reports the store
until then.

Cost: as in operator-12, for each rebuild of a copy that was not empty. One listing per following shard and change of its primary.

## Same mistake

A rollback to an empty history clears the stored commit, and nothing can be collected without one. The store is then listed until the next
upload has deleted the objects.

## Test

`ObjectCommitStoreTest.failedDeletionOfReplacedObjectsIsReportedAndRepeated`, `ErasureReportTest`, and
`system-tests/cases/objects/bucket_6_rolled_back_tail_escapes_erasure.py`.
