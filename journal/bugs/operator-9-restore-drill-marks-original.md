# operator-9: a restore drill marks the original cluster as restored

Status: fixed

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: operator action.

## Promises

- While the leader may lack acknowledged writes, every read reports `incomplete`, and `max_staleness` gets 503 without `allow_incomplete`.
- After a boot, a cluster with followers or a group waits one lease, and a leader repeats no generated id, `_primary_term` or token.

## How it shows

After the drill of operator-8, the original restarts on its intact disk. It takes a new UUID and is `incomplete`, and `max_staleness` reads
still get 503 after 30 s.

## Cause

BootMarker.recordBoot of the copy writes the original's `boot-UUID` object, and Boots.isForgotten takes that for a lost boot.

## Fix

A cluster writes its boot marker only after its claim of [operator-8](operator-8-restore-drill-deletes-objects.md). An owner that rejects the
claim also replaces the marker of the rejected boot with its own. The marker is not held back until the claim is confirmed, because a restore
must also be detected after a boot of a few seconds.

If the original boots before it has seen the claim, the marker is the same as that of a lost boot, and the cluster still counts as restored.

Cost: from a rejection until its next boot, the owner also reads the marker every 2 s.

## Same mistake

A copy can also write `boot-leader` before its rejection. The original takes a higher incarnation from it, which is harmless.

## Test

`OwnedStoreTest.originalUndoesTheBootMarkerOfTheCopy`, and `system-tests/cases/operator/operator_9_restore_drill_marks_original.py`.
