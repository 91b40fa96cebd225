# design-4: a read with `min_checkpoint` leaks its snapshot on a read error

Status: fixed

- **Found by** a model's review of the design. Kind: leak. Takes: one disk fault.
- **Steps.** Damage the last segment of an idle shard on a backup, and search there with a token.
- **How it showed.** The file stayed mapped after the copy was replaced, in 2 of 5 runs and in none of the controls without a token.
- **Cause** (read). `LocalReader.openShard` calls `getSnapshot().getLineage()`, which reads the disk, between `acquireSnapshot` and `addShard`, outside `ShardReadException.attributeFailure` and without `finally`.
  The snapshot is never released, the copy is not reported, and the node's whole part of the read fails instead of one shard.
- **Fix.** The lineage is read under `attributeFailure`, and a `finally` releases a snapshot that was not added, also after an aborted trial.
- **Cost.** None.
- **Test.** `system-tests/cases/memory/design_4_token_read_of_damaged_segment.py`.
