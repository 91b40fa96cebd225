# confirm-2: the restore of a backup that was taken node by node quarantines the shards

Status: fixed

Found by a model tester of the fix of [stale-1](stale-1-missed-boot-is-not-reported.md). Kind: outage until an operator acts.

## How it shows

Each of three nodes is stopped, copied and started in turn. After a restore of the three copies, `mark_restored` and `accept_loss`, the shards stay quarantined.
The manual's restore procedure named no further step. 034bf420 needs none.

## Cause

The last copy's Raft log holds confirmed boots of the other two nodes, so a majority of the voters has an unknown loss.

## Fix

This is a cost of stale-1, whose rule cannot tell such disks from a majority that has lost writes. Only the manual changed: the procedure now names `_repair?accept_data_loss=true`.

## Test

`system-tests/cases/operator/confirm_2_restore_of_rolling_backup.py` follows the procedure and requires every event.
