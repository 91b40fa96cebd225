# catalog-4: merging a follower's local index with the leader's index of that name drops the losing versions

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: ordinary fault.

## Promises

- A version displaced unseen, or refused by the leader's mapping, goes to `convoy-conflicts` unless a delete follows.
- Indices that only another cluster has are adopted; colliding ones merge by id or become `NAME-recovered-...`.

## How it shows

East follows only `ev-*`. East and home each have an index `orders` with ids 0-9. After a failover to east and the merge, 10 of 20 versions
are kept nowhere and `convoy-conflicts` is empty. The winner is whichever has the higher sequence number: five of each side.

## Cause

East's local index logs under home's branch (see catalog-2). `PageJoin.planJoin` passes the other index's marks to
`RecordJoin.findConflict`, which concludes that each side had seen the other's version. With equal origins, `joinRecords` takes two
different documents for one.

## Proposed fix, untested

Give local indices their own branch (catalog-2). For existing ones, `isMergeable` should refuse an index with `created_outside_catalog`, or
the merge should use `planNewWrite`. Ignoring the marks alone does not cover equal origins, and repeats entries after `restartMerges`.

## Same mistake

`PageJoin.findPurgeConflict` allows for a shared branch, but `planJoin` does not. A `min_checkpoint` token of one index is probably also
satisfied by the other's marks.

## Test

`system-tests/cases/catalog/catalog_4_merge_drops_versions.py`
