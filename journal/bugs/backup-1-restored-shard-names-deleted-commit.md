# backup-1: after a restore, an idle shard names a stored commit that was deleted

Status: open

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

## Proposed fix, untested

After a boot, let each primary read its manifest once and report it if it is missing. `ObjectCommitStore.scheduleCollection` already does both, and
`MaintenancePlanner` calls it only for following shards.

## Test

`system-tests/cases/operator/backup_1_restored_shard_names_deleted_commit.py`
