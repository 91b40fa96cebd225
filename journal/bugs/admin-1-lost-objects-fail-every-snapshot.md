# admin-1: after the cluster's bucket has lost objects of many shards, one snapshot after another fails

Status: fixed

- **Found by** a model tester of the operator's tools. Kind: backups stop. It takes one fault of the cluster's own bucket, such as an expiry or archive rule.
- **How it showed.** The stored objects of 200 idle shards were deleted, while every copy was intact. Two snapshots in a row failed with "object is missing".
- **Cause.** An attempt ended at its first damaged shard, and so reported only the 16 in progress. Three attempts repaired at most 48.
- **Fix.** `SnapshotCapture.exportCommit` reports every damaged object of that shard, has its primary flush, and copies the repaired commit within the attempt.
  It gives up after three repairs of one shard, or 60 s without one. Other failures count only [since the last progress](dependency-5-cut-responses-fail-snapshot.md).
- **Script.** `system-tests/cases/snapshots/admin_1_lost_objects_fail_every_snapshot.py`
