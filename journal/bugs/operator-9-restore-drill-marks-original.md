# operator-9: a restore drill marks the original cluster as restored

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: operator action.

## Promises

- While the leader may lack acknowledged writes, every read reports `incomplete`, and `max_staleness` gets 503 without `allow_incomplete`.
- After a boot, a cluster with followers or a group waits one lease, and a leader repeats no generated id, `_primary_term` or token.

## How it shows

After the drill of operator-8, the original restarts on its intact disk. It takes a new UUID and is `incomplete`, and `max_staleness` reads
still get 503 after 30 s.

## Cause

BootMarker.recordBoot of the copy writes the original's `boot-UUID` object, and Boots.isForgotten takes that for a lost boot.

## Proposed fix, untested

As in operator-8: a copy that finds a live owner takes a new UUID before it writes a marker.

## Same mistake

None found.

## Test

`system-tests/cases/operator/operator_9_restore_drill_marks_original.py`
