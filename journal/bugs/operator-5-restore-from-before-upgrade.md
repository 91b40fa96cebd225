# operator-5: a leader restored from before the upgrade makes followers delete indices

Status: open

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: operator action.

## Promises

- After a restore and `mark_restored`, the other members return every write that they hold.
- Data and tokens of a release work in every later release.

## How it shows

Back up the leader, write 200 events to a new index, upgrade, restore, send `mark_restored` (200), and create an index before the follower
connects. The follower deletes the index: 404 in both regions, 200 of 200 events lost. An index created after the upgrade was recovered in a
run without that creation.

## Cause

The restored leader is at level 1, where Boots.checkBoot does nothing. CatalogMarks.createOrigin raises its mark to the wall clock, so
CatalogMirror.wasKnownToLeader takes the forgotten index for deleted.

## Proposed fix, untested

Make `mark_restored` take effect at level 1, and let a follower delete nothing for a leader whose level is below its own.

## Same mistake

CatalogExport.exportChanges relies on the same marks.

## Test

`system-tests/cases/operator/operator_5_restore_from_before_upgrade.py`
