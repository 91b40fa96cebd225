# commit-1: after a restore, an idle compacted shard names a stored commit that was replaced

Status: open

Found while fixing [backup-1](backup-1-restored-shard-names-deleted-commit.md), of which it is the remainder. Kind: lost data. Trigger: the restore of a
cluster, and later damage to a shard's only copy.

## How it shows

As backup-1, for a shard that was compacted before the backup, uploaded another commit after it, and takes no write after the restore. The primary logs a
warning that names the missing object. Health stays green.

## Cause

`CommitVerifier` does not report the missing commit of such a shard. The garbage of a compacted shard is collected periodically, so 5 to 10 minutes after
a repair the commit from after the backup would be deleted. It can be the last copy of the writes that the restore lost.

## Proposed fix, untested

Record in the placement that the periodic collection must wait for the next upload, which changes a format. Or accept the deletion, which the shard's next
upload causes anyway, and remove the `isCollectedPeriodically` branch from `CommitVerifier.verifyShard`.

## Test

`system-tests/cases/operator/commit_1_restored_compacted_shard_names_deleted_commit.py`
