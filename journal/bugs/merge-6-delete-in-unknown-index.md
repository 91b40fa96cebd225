# merge-6: a delete has no effect if its index exists only in the former leader's tail

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: ordinary fault.

## Promises

- A merged document is as if both clusters' operations ran in origin order, 404 deletes and `noop` updates included.

## How it shows

The new leader answers 404, and the document appears after the merge. In a known index the same 404 deletes it.

## Cause

`BulkWrite.findMissingTargets` creates no index for a delete, so `WriteTarget.getWritableIndex` fails it and no tombstone is logged.

## Proposed fix, untested

Answer 503 to a delete in a missing index while `Completeness.mayLackWrites`.

## Same mistake

By reading, a delete in a backing index that only the former leader has.

## Test

`system-tests/cases/merge/merge_6_delete_in_unknown_index.py`
