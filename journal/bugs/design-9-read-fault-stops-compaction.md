# design-9: a read fault stops a shard's compaction until a restart

Status: fixed

- **Found by** a model's review of the design. Kind: hang, which breaks the erasure delay.
- **How it showed.** Only in a unit test, which throws the error inside a step. Truncating a segment on real processes, twice, raised no such error: the invalid footer was found, and the copy replaced.
- **Cause.** The JVM reports an unreadable mapped page as an `InternalError`. `CompactionScheduler.runSteps` did not catch it, so the shard stayed in `runningShards`, also after its copy was rebuilt.
- **Fix.** The step is retried like any other that fails, and `CopyCompaction` names the error as its obstacle.
- **Same mistake.** A model read the handlers of `RuntimeException` in `server` that can follow a read of a mapped file. These now catch the error too, and have no test of their own.

  | Class | Effect of the error |
  |---|---|
  | `RecoveryScheduler` | The shard's tails were never merged again, so reads stayed `incomplete` |
  | `Reconciler` | A holder neither reported its copy nor answered that its tail is corrupt |
  | `PrefixRollback` | The rollback failed, where other damage makes it copy the whole shard |
  | `ConflictSweeper` | The sweep skipped the entries of the remaining shards |
  | `TermIndexer`, `ReplicatedEventSampler` | The periodic task ended |

- **Not changed.** `CompactionQueue.startDueShards` drops a shard's mark if `tryStart` throws, but that function reads no file.
- **Test.** `DataNodeTest.compactionIsRetriedAfterAReadFault`.
