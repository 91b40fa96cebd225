# journal-17: a deleted index returns after 64 more deletions of its name

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: several faults.

## Promises

- A deleted stream or index does not return, unless a later leader wrote in it.

## How it shows

East adopts home's `jobs` as `jobs-recovered-*`. West, promoted without knowing that, deletes `jobs`, and creates and deletes it 64 more
times. Expected after the merge: no document. Actual: it is in all three regions.

## Cause

CatalogChanges.dropOldUuids drops tombstones by count, whether or not the other members have merged them.

## Proposed fix, untested

Drop one only once every member's marks cover it and reads are complete.

## Same mistake

None found.

## Test

`system-tests/cases/journal/journal_17_old_uuid_tombstone_dropped.py`
