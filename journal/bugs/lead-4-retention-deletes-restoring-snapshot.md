# lead-4: a policy deletes the snapshot that is being restored

Status: fixed

- **Found by** a model tester, from a lead of an earlier review. Kind: lost data. It needs no fault.
- **How it showed.** With `max_count: 1`, the next scheduled snapshot fell into the restore of a purged index. The restore failed with "object is missing", and no snapshot had the index any more.
- **Cause.** Neither the retention nor `DELETE` knew of restores.
- **Fix.** A policy's run skips its retention while a restore reads the same bucket and path, under any repository name. `DELETE` refuses that snapshot.
  A removal that began before the restore still wins, as if the restore had come a moment later and got 404.
- **Rejected.** Sparing only that snapshot. All attempts of a removal must remove the same ones, so the names would have to be in the operation, and a node of 0.4.0 would ignore them.
- **Cost.** Expired snapshots stay until the first run after the restore. A restore in another cluster is not seen, since clusters share no lock.
- **Test.** `RepositoryAttemptTest.retentionAndDeletionsWaitForARunningRestore`
- **Script.** `system-tests/cases/snapshots/lead_4_policy_deletes_snapshot_during_restore.py`
