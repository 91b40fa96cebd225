# catalog-3: an index that retention deleted overrides its successor of the same name in the merge

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: ordinary fault.

## Promises

- A merged document is as if both clusters' operations ran in origin order, 404 deletes and `noop` updates included.
- A version displaced unseen, or refused by the leader's mapping, goes to `convoy-conflicts` unless a delete follows.
- A deleted stream or index does not return, unless a later leader wrote in it.

## How it shows

During a partition, home's retention deletes `stock` (30 documents), and a client creates it again with new versions of 10 ids. East is
promoted and the partition heals. All 30 expired documents are back, and the 10 acknowledged versions are kept nowhere.

## Cause

`IndexMerges.isMergeable` recognises a predecessor only by its tombstone, and `Retention` leaves none. Both indices have one branch and
count sequence numbers from 0, so `RecordJoin` prefers the old index's higher numbers, and `findConflict` takes the successor's versions as
seen.

## Proposed fix, untested

In `IndexAdoption`, treat a local index as deleted by the member if the member's marks cover its origin, its catalog is not partial and it
lacks the index. Start a pending deletion, which keeps the index if a later leader wrote in it, and adopt the successor afterwards. At the
least, never merge two indices that can share a branch: adopt as `-recovered-`.

## Same mistake

Any cluster that missed the deletion and then leads. catalog-4 is the other way to share a branch.

## Test

`system-tests/cases/catalog/catalog_3_expired_index_overrides_successor.py`
