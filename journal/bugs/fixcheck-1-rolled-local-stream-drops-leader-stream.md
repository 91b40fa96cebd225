# fixcheck-1: the deletion of a formerly local stream without its local generations deletes the former leader's stream

Status: open

- **Found by** a model tester of the fix of [regioncheck-2](regioncheck-2-deleted-stream-returns.md). 034bf420 has it too. It is a gap in the fix of
  [recheck-1](recheck-1-local-deletion-drops-leader-index.md), and the fix of regioncheck-2 extends it to partial catalogs.
- **Kind.** Lost data. Trigger: without a group, a follower has a local stream that its patterns select, and misses the leader's creation of a stream of that name.
- **Promise.** If a deleted stream had been local, the streams of that name from before its epoch stay.
- **How it shows.** East is promoted, its stream rolls over, and the generation from before the promotion is deleted. A user then deletes the stream.
  When home returns, its own stream is deleted with every event. By reading, retention can remove that generation too.
- **Cause.** Only the generations from before the promotion have `was_local`, and `CatalogChanges.computeMinEpochs` sees only those that the request deletes.
- **Suggested fix, untested.** Record in `StreamInfo`, or in each new generation, that the stream was local.
- **Script.** `system-tests/cases/catalog/fixcheck_1_rolled_local_stream_drops_leader_stream.py`, also with `--partial-catalog`.
