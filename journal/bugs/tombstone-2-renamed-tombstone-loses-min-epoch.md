# tombstone-2: the tombstone of a recovered name covers epochs that the original spares

Status: fixed

- **Found by** a model that read the fix of [recheck-1](recheck-1-local-deletion-drops-leader-index.md). Only a unit test shows it. 034bf420 has no `min_epoch`.
- **How it shows.** After a stream is adopted under a recovered name, its tombstone also applies to generations that no user deleted.
  Another leader that holds them under that name would delete them at a merge.
- **Cause.** `PendingDeletions.copyTombstone` copied only the origin.
- **Fix.** It copies `min_epoch` too.
- **Test.** `TombstoneScopeTest.tombstoneOfARenamedStreamSparesTheSameEpochs`.
- **Cost.** None.
