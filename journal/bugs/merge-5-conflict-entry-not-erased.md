# merge-5: the source of a deleted event stays in `convoy-conflicts`

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: ordinary fault.

## Promises

- Deleting a document or index deletes its conflict entries.
- A deleted or replaced document leaves every region's segments, term directories, logs and store within twice the erasure delay plus compaction time.

## How it shows

Two copies of X with one `@timestamp` and different sources, over nine rollovers apart. The merge records the earlier one. 40 s after X is
deleted, the entry still has its source.

## Cause

`ConflictErasure.listRelatedIndices` checks only the retry window, but `EventCopy.supersedes` also matches by timestamp in any generation.

## Proposed fix, untested

Also check generations that may hold the entry's timestamp. Outside the window, require an equal timestamp on the deletion.

## Same mistake

By reading, `ConflictErasure.isErased` also misses the deletion of the surviving copy's backing index.

## Test

`system-tests/cases/merge/merge_5_conflict_entry_not_erased.py`
