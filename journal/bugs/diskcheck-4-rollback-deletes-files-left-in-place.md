# diskcheck-4: the previous release deletes the files of a copy that was set aside in place
Status: fixed

Found by a model tester of the disk fixes. Kind: lost data, a regression of the fix of [writes-12](writes-12-unwritable-copy-directory.md).
Trigger: wrong permissions during an upgrade, and a return to the previous release.

## Promises

- Old formats are written until every node supports the feature level.
- No file is deleted until another copy holds its operations or the loss is accepted.

## How it shows

An upgraded node cannot read the directory of a shard's only copy, which the store lacks. The operator restores the mode and starts 034bf420,
which deletes the intact segment file. With either release alone, the shard gets its 20 documents back.

## Cause

`DamageDirectory.addCopy` left the files in `shards/` at every feature level. 034bf420 takes a copy that is listed under `damaged/` for obsolete.

## Fix

Files stay in place only from `SAFETY_RULES` on. Below that level the node retries the move, as 034bf420 does.

## Cost

Until an upgrade is complete, a copy whose directory cannot be written is replaced only after an operator has removed the cause.

## Same mistake

None found.

## Tests

`DamageDirectoryTest` and
diskcheck_4_rollback_deletes_files_left_in_place.py (deleted), with 034bf420 as `CONVOY_PREVIOUS`.

Since 0.4.0, a node refuses every peer below feature level 3, so this cannot occur, and the fix and its tests are [deleted](../upgrades.md#deleting-the-levels-below-3). `UpgradeWithStop` tests the refusal.
