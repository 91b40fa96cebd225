# catalog-12: an auto-follow pattern on the leader erases its tombstones and origins, so acknowledged changes are undone

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: operator action.

## Promises

- A deleted stream or index does not return, unless a later leader wrote in it.
- A catalog merge keeps changes to different items; on one item the later leader wins.

## How it shows

While east is cut off, home deletes an index and a template and extends a policy from 1d to 365d. `PUT /_ccr/auto_follow/east` on home gets
200. After the partition heals, the index is back with 10 documents, the template is back, and the policy is 1d again.

## Cause

`Following.startFollowing` calls `join` on a leader of epoch 1 although it has followers. `join` removes every change record and mark.
`LeaderDiscovery.completesJoin` returns it to its own lineage as the leader, where the follower's older values win the merge.

## Proposed fix, untested

Refuse the pattern with 400 on a leader unless `Leadership.mayJoin` holds, as `setGroup` requires. `mayJoin` is true for any leader without
indices, so also refuse if the remote cluster is a member; otherwise deleting the last index leaves the bug.

## Same mistake

Credentials use the same records, so a revoked key should return too (not run).

## Test

`system-tests/cases/catalog/catalog_12_follow_pattern_erases_tombstones.py`
