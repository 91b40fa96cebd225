# dependency-8: a restore whose reads keep failing is reported nowhere

Status: fixed

- **Found by** a model tester of libraries and services. Kind: a hang without a diagnosis. It takes a disabled key, expired credentials, an outage of the repository or a node without the client.
- **Cause.** `ShardJobs` logged a failure at debug level and relied on health, which watches only the region's own store.
- **Fix.** A node reports the copies that have been failing for 2 s as the health problem `snapshots`, with the S3 error code of a denial. `GET /_restore` shows that as the `reason`.
  A cluster without any object store refuses the restore, and one without a live node that has it says so.
- **Rejected.** Recording each failure in the cluster state: an outage would cost one Raft entry per shard.
- **Script.** `system-tests/cases/objects/dependency_8_failing_restore_is_not_reported.py`
