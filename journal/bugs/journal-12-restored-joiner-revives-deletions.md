# journal-12: a joiner that is restored to before its adoption brings deleted data back

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: operator action.

## Promises

- A deleted stream or index does not return, unless a later leader wrote in it.
- A merged document is as if both clusters' operations ran in origin order, 404 deletes and `noop` updates included.

## How it shows

West takes documents, is backed up, and joins the group. A client deletes one adopted index, one stream and two documents. West is restored
and joins again. Expected: the deletions hold. Actual: the index and the stream are back with all four documents. The deletes of single
documents held.

## Cause

Following.offerIndices gives each offer a new random origin, and IndexAdoption.selectForAdoption ignores every tombstone for an offered
index, even that of its own UUID.

## Proposed fix, untested

Honor the tombstone of the UUID for an offered index. Traps: a deleted stream has no tombstones by UUID, and writes that the joiner took
after its restore must survive.

## Same mistake

journal-13.

## Test

`system-tests/cases/journal/journal_12_restored_joiner_revives_deletions.py`
