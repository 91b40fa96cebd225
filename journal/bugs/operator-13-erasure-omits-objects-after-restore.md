# operator-13: objects uploaded between a backup and its restore escape erasure

Status: open

Found by a model tester at commit 034bf420. Kind: wrong answer. Trigger: operator action.

## Promises

- A deleted or replaced document leaves every region's segments, term directories, logs and store within twice the erasure delay plus compaction time.
- `_erasure` lists each shard and silent copy that may still hold such a document.

## How it shows

Back up, make 100 catalog changes, flush, restore, delete a document and compact. `_erasure` reports `pending: false`, and an object still
holds the value.

## Cause

GarbageRules.listGarbage spares generations above the current commit's, and a restore lowers the state version that gives the generation.

## Proposed fix, untested

After a boot, take a shard's next generation above the highest listed one. Record no collection while an unreachable object remains.

## Same mistake

UploadPlan.selectReusableObjects also assumes that generations only rise.

## Test

`system-tests/cases/operator/operator_13_erasure_omits_objects_after_restore.py`
