# backup-1: after a restore, an idle shard names a stored commit that was deleted

Status: fixed

Found by a model tester of the operator's tools. Kind: lost data. Trigger: the restore of a cluster, and later damage to a shard's only copy.

## Promise

Each cluster keeps the latest commit of every shard in its object store, and a missing object is uploaded again. A sole voter is salvaged from
the stored commit.

## How it shows

An index with 500 flushed events is backed up, deleted and restored as the runbook says. 75 s later the store has no object of it, while health is green
and `_checkpoints` shows `stored_checkpoint: 499`. One corrupt segment then quarantines the shard, and `accept_data_loss` starts it empty. Without the
deletion, the same damage is salvaged from the store. One write and a flush after the backup have the same effect as the deletion (`--flush`), although the store
then holds an intact newer commit.

## Cause

The restored placement names the commit that was current at the backup. Garbage collection has deleted it since. Only a reader reports a missing
object, and a primary whose log ends at the recorded commit has nothing to upload. By the time that the salvage reads the commit, no copy can upload it again.

## Fix

A node that becomes the primary of a shard with a stored commit lists the shard's objects, once its cluster owns the key prefix. `CommitVerifier` reports a
missing manifest or chunk, and the existing repair uploads the commit again. `scheduleCollection` was not used, because it also deletes objects.

A commit from after the backup can be the last copy of the writes that the restore lost. A repair that adds no operation therefore skips garbage collection
if the store has newer objects (`UploadPlan.mustRetainObjects`). The shard's next upload deletes them, as it did before. For a compacted shard with such objects,
see [commit-1](commit-1-restored-compacted-shard-names-deleted-commit.md).

## Cost

One listing and at most one read per shard after a boot or a change of its primary. A node verifies at most 10 shards per second, one at a time, starting about
10 s after a boot. Until its repair, a shard has no usable stored commit. No format changes.

## Test

`system-tests/cases/operator/backup_1_restored_shard_names_deleted_commit.py`, also with `--flush`, and `StoreMaintenanceTest`.
