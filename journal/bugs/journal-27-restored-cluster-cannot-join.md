# journal-27: a region that is restored to before it joined, and gets `mark_restored`, cannot join again

Status: open

Found by a model tester at commit 034bf420. Kind: hang. Trigger: operator action.

## Promises

- After a restore and `mark_restored`, the other members return every write that they hold.
- A region rebuilt empty under its old name follows again.
- A joining cluster's data stays local without a group, and is adopted in one; its earlier deletions have no effect.

## How it shows

Restore west to before its join, send `mark_restored` as the runbook says, and repeat the setup. Expected: it follows, or the setup is
refused. Actual: all three requests get 200, but west leads its own epoch 2 without a lease. After 60 s it is red, follows nothing, takes no
writes and has not handed its new document over, while home answers as complete.

## Cause

`mark_restored` begins epoch 2. Following.startFollowing and Leadership.setGroup join only in epoch 1, and otherwise succeed without
joining.

## Proposed fix, untested

Decide by Leadership.mayJoin (no member has ever followed this lineage), not by the epoch, and refuse the setup otherwise. Trap: the
joiner's epoch is then above the leader's (TailImport.storesNewWrites).

## Same mistake

LeaderDiscovery.isRebuiltGroupMember. By reading, any standalone cluster that was ever restored is affected, also if its store revealed the
restore.

## Test

`system-tests/cases/journal/journal_27_restored_cluster_cannot_join.py`
