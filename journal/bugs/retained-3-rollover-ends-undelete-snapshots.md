# retained-3: a rollover ends undelete snapshots because of copies that do not count for it

Status: fixed

- **Found by** a model's reading, and shown by a unit test. It was not run on real processes. Kind: lost backup.
- **Trigger.** A cluster is above `cluster.max_shards` only by the copies that it keeps for a successor, and a stream rolls over.
- **Cause.** `Indices.checkLiveShardLimit` removed the copies of snapshots before it subtracted those kept for a successor. Without an object store, that ended every snapshot.
- **Fix.** It subtracts them first. A new index, for which they do count, still makes room.
- **Test.** `RetainedDeletionsTest.copiesForASuccessorEndNoSnapshotAtARollover`
