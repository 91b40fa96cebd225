# operator-8: a restore drill garbage-collects the original cluster's objects

Status: fixed

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: operator action.

## Promises

- Garbage collection deletes no object of a current or pinned commit.

## How it shows

A node on a copy of a disk snapshot, with the same store, deletes 2 of 2 objects of a newer index. The original is green, and has objects
again after a manual `_flush`.

## Cause

Both use the prefix of ObjectKey.formatClusterDirectory, and GarbageCollector.collectDeletedShards deletes every shard that its own state
lacks.

## Fix

After each boot but the first, a cluster writes a claim to the object `boot-owner`, and deletes nothing until the claim has stayed for 10 s.
One node of a running owner reads the object every 2 s, and replaces a foreign claim with a rejection. A rejected cluster stores and deletes
nothing, and reports the health problem `object_store_owner`. `StoreOwnership` has the rules, and `OwnedStore` applies them to every write and
deletion.

A copy that boots while the original is down, or cannot reach its store or controllers for 10 s, is the same as a real restore, and nothing in
the store can tell them apart. It becomes the owner. The original then yields, or is rejected, and reports it.

A copy may upload in the seconds before its rejection, because holding uploads would delay every restart. The original's next upload of that
shard deletes those objects.

Not chosen: a new prefix for the rejected cluster. If the wrong one of the two moved, nobody would erase its old objects.

Cost: one `GetObject` every 2 s per cluster, and one before each deletion. After a boot, deletions and `_forcemerge` wait up to about 14 s.

## Same mistake

`GarbageCollector.collectShard` deleted the original's objects of a shard that both know. It uses the same `OwnedStore`.

## Test

`OwnedStoreTest`, and `system-tests/cases/operator/operator_8_restore_drill_deletes_objects.py`, which now covers both kinds of shard.
