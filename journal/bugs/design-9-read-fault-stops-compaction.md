# design-9: a read fault may stop a shard's compaction until a restart

Status: suspected

- **Found by** a model's review of the design.
- **Suspected cause.** `CompactionScheduler.runSteps` does not catch the `InternalError` of a mapped file, so the shard would stay in `runningShards`.
- **Tried.** Truncating a segment, twice. No such error arose: the invalid footer was found, and the copy replaced. A read fault inside a running compaction was not tried.
