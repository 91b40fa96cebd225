# fixcheck-1: the deletion of a formerly local stream without its local generations deletes the former leader's stream

Status: fixed

- **Found by** a model tester of the fix of [regioncheck-2](regioncheck-2-deleted-stream-returns.md). 034bf420 has it too. It is a gap in the fix of
  [recheck-1](recheck-1-local-deletion-drops-leader-index.md), and the fix of regioncheck-2 extends it to partial catalogs.
- **Kind.** Lost data. Trigger: without a group, a follower has a local stream that its patterns select, and misses the leader's creation of a stream of that name.
- **Promise.** If a deleted stream had been local, the streams of that name from before its epoch stay.
- **How it shows.** East is promoted, its stream rolls over, and the generation from before the promotion is deleted. A user then deletes the stream.
  When home returns, its own stream is deleted with every event. By reading, retention can remove that generation too.
- **Cause.** Only the generations from before the promotion have `was_local`, and `CatalogChanges.computeMinEpochs` sees only those that the request deletes.
- **Fix.** A rollover sets `stream_was_local` in the new generation if any generation was outside the catalog or has that flag. A rollover below feature
  level 3 sets nothing ([residual-9](residual-9-fixes-wait-for-upgrade.md)).
- **Cost.** Such a stream's deletion never covers a stream of that name from an earlier epoch.
- **Same mistake.** [workload-5](workload-5-rolled-local-stream-gets-shorter-policy.md). `LocalPolicyRepair` runs only below feature level 3, where no entry has the flag.
- **Test.** `TombstoneScopeTest.deletionOfALocalStreamAfterARolloverSparesTheFormerLeadersStream`.
- **Script.** `system-tests/cases/catalog/fixcheck_1_rolled_local_stream_drops_leader_stream.py`, also with `--partial-catalog`.
