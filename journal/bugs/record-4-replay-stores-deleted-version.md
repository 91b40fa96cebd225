# record-4: with two tails, a create that got 409 stores a deleted version in place of its own

Status: fixed

- **Found by** a model tester of client histories, with [record-3](record-3-replay-between-two-tails.md). Kind: wrong answer. It is the limit of the fix of
  [residual-12](residual-12-identical-create-after-deletion.md); 034bf420 ends without the document.
- **Promise.** A document ends up as if all operations had run in origin order (tail-recovery.md).
- **How it shows.** Without a group, the first leader puts version 2, and the second deletes the document. The third still has version 1, and answers 409 to its
  repeated create. If the first leader's tail is merged first, every region ends with version 2 in place of version 1. By reading, one failover is enough if a third
  region has the put and only the former leader the delete.
- **Cause.** A record has one source. The first join replaces the replayed source and keeps `Lifetime.replay`, which the second join applies to the source that it finds.
- **Fix.** Before a join lets a put or update from before the replay replace the replayed source, it reads the id's last delete from every unproven former leader
  of that write's epoch or a later one, and applies it first (`ReplayGuard`). It uses the existing request for single documents, so no format changes.
- **Cost.** While such a leader is unreachable, the rest of that shard's tail waits and its holder does not follow the shard. `accept_loss` ends the wait.
  It takes an id that was both changed in a tail and replayed with its earlier source. Each page with such an id costs a further request to each of those leaders.
- **Fixed later** ([record-5](record-5-late-tail-leaves-deleted-version.md)). A tail that arrives after `accept_loss`. An index that is hidden or being deleted does not wait either: the other leader's address comes with its
  report, and that report can wait for the tails of such an index.
- **Rejected.** Waiting for the proofs of those leaders was the plan, and deadlocks by reading: two former leaders that both hold the put each wait for the other's proof.
  No fixed order of the tails works, since either can hold the delete. Keeping the replayed source in the record changes the stored and the exchanged format. Dropping the
  replay at the first join loses the event, as in residual-12. Delaying such creates while two former leaders are unproven stalls a replaying producer until one returns.
- **Test.** `LifetimeMergeTest`
- **Script.** `system-tests/cases/merge/record_4_replay_stores_deleted_version.py`
