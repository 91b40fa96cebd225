# operator-13: objects uploaded between a backup and its restore escape erasure

Status: fixed

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: operator action.

## Promises

- A deleted or replaced document leaves every region's segments, term directories, logs and store within twice the erasure delay plus compaction time.
- `_erasure` lists each shard and silent copy that may still hold such a document.

## How it shows

Back up, make 100 catalog changes, flush, restore, delete a document and compact. `_erasure` reports `pending: false`, and an object still
holds the value.

## Cause

GarbageRules.listGarbage spares generations above the current commit's, and a restore lowers the state version that gives the generation.

## Fix

An upload takes the highest of the state version, its base's generation plus one, and the generations that it lists. The upload of a compacted
commit therefore makes every earlier object collectable. Without a restore the result is the state version, as before. No cost.

## Same mistake

After a restore, an upload could also take a generation below its base's, and so use a key that a delayed deletion names. The same rule
covers that, and imports.

## Test

`ObjectCommitStoreTest.uploadAfterARestoreCollectsObjectsOfForgottenVersions`, and
`system-tests/cases/operator/operator_13_erasure_omits_objects_after_restore.py`.
