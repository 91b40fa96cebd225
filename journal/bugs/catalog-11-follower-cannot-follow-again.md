# catalog-11: after any switchover, a cluster that stopped following never follows again

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: operator action.

## Promises

- A follower mirrors templates, policies, aliases, credentials, deletions and every matching index; a group member follows everything.
- A joining cluster's data stays local without a group, and is adopted in one; its earlier deletions have no effect.
- A `max_staleness=T` read holds every write acknowledged more than T before it, or gets 503.

## How it shows

Leadership moves to east and back. East deletes its patterns and unfollows and deletes its index, and then gets the pattern again (200).
After 25 s it still leads itself, reports `writable: true`, and counts 0 of 10 documents as fresh and complete. Without the switchovers it
follows.

## Cause

`Following.detachIfUnused` starts a new lineage but keeps the epoch. `Following.startFollowing` joins only in epoch 1, and otherwise stores
the pattern without effect.

## Proposed fix, untested

Decide by whether this lineage has had a failover, for example by recording the epoch at the detachment, and not by `epoch == 1`. A join
then lowers or repeats the epoch, so local shards and `role_epoch` must tolerate that. Refuse a pattern that can have no effect
(catalog-12).

## Same mistake

`getEpoch() == 1` in `Leadership.setGroup` and `LeaderDiscovery.isRebuiltGroupMember`.

## Test

`system-tests/cases/catalog/catalog_11_follower_cannot_follow_again.py`
