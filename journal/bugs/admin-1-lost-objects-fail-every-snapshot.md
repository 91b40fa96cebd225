# admin-1: after the cluster's bucket has lost objects of many shards, one snapshot after another fails

Status: open

- **Found by** a model tester of the operator's tools, on real processes. Kind: backups stop. It takes one fault of the cluster's own bucket, such as an expiry or archive rule.
- **Promise.** A missing or corrupt object is uploaded again (object-store.md), and a policy keeps taking snapshots (snapshots.md).
- **How it shows.** The stored objects of 200 idle shards are deleted, while every copy is intact. Two snapshots in a row fail with "object is missing". With corrupt objects in 120 frozen generations on three nodes,
  five in a row failed, and health was green between them. One damaged shard is repaired in time for the second attempt.
- **Cause.** `SnapshotCapture.captureShards` runs `copyShard` in `ParallelTasks`, which starts nothing after the first failure. `exportCommit` reports the damage only of the at most 16 shards in progress, and
  the third failed attempt abandons the snapshot. A snapshot thus repairs at most 48 shards, so a daily policy needs weeks for 2,000. `storeCommits` flushes no shard whose recorded commit is long enough, and `CommitVerifier` checks a shard only once per term, for missing objects.
- **Suggested fix** (not tested). After a proven damage of the source, continue with the other shards, wait until the primary has replaced the commit, and copy that shard again within the attempt.
- **Same mistake** (read). Any other failure of one shard also ends the attempt, and three of them in a snapshot of many hours delete all that it has copied.
- **Test.** `system-tests/cases/snapshots/admin_1_lost_objects_fail_every_snapshot.py`
