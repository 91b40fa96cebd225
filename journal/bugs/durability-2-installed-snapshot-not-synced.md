# durability-2: a received Raft snapshot is not fsynced

Status: fixed

- **Found by** a model tester of durability, on XFS and ext4. Kind: hang. Trigger: a power loss within 30 s after controllers were added.
- **How it showed.** The snapshots of both new controllers had 0 bytes. They moved their files aside, and the cluster waited for `_trust_local_log`.
- **Cause.** Ratis renames a received snapshot into place and drops the old log without an fsync.
- **Fix.** The state machine syncs the received files in `pause`, which Ratis calls just before the rename. The directories are synced before the leader gets its answer.
- **What remains.** Ratis purges the log concurrently with that last sync. A file system that persists the purge but not the earlier rename leaves what looks like an old disk, which the poll at the start covers.
- **Cost.** Four fsyncs per installation.
- **Test.** `system-tests/cases/controllers/durability_2_installed_snapshot_not_synced.py`.
