# operator-8: a restore drill garbage-collects the original cluster's objects

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: operator action.

## Promises

- Garbage collection deletes no object of a current or pinned commit.

## How it shows

A node on a copy of a disk snapshot, with the same store, deletes 2 of 2 objects of a newer index. The original is green, and has objects
again after a manual `_flush`.

## Cause

Both use the prefix of ObjectKey.formatClusterDirectory, and GarbageCollector.collectDeletedShards deletes every shard that its own state
lacks.

## Proposed fix, untested

Record the prefix's owner in the store, and delete nothing while another live cluster owns it. A real restore must still erase
(operator-13).

## Same mistake

GarbageCollector.collectShard, for shards that both know.

## Test

`system-tests/cases/operator/operator_8_restore_drill_deletes_objects.py`
