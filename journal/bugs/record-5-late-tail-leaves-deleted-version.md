# record-5: a tail that arrives after `accept_loss` leaves a deleted version in place of a replayed create

Status: fixed

- **Found by** the reading of the fix of [record-4](record-4-replay-stores-deleted-version.md), and then shown on real processes. Kind: wrong answer.
- **Promise.** A document ends up as if all operations had run in origin order (tail-recovery.md).
- **Trigger.** One leader replaces a document, a second deletes it, and a third answers 409 to its repeated create. The loss of the second is accepted, the first returns, and then the second returns after all.
- **Cause.** A record has one source. `accept_loss` ends the wait of `ReplayGuard`, so the first join replaces the replayed source. By reading, a hidden index and one with a pending deletion do the same without that call.
- **Fix.** Where `ReplayGuard` cannot wait, the join keeps the replaced source in `Lifetime.replayedSource`, from feature level 4 on. The late delete then stores that source,
  with the updates that followed the replay. The source travels with its record, through compactions and to later leaders.
- **Cost.** That source is a replaced version which erasure does not reach until the document is put or deleted, or a join finds no accepted loss any more. compaction.md lists it.
  Keeping it in every such join would have made the guard unnecessary, but would delay erasure after ordinary failovers too.
- **Rejected.** Waiting beyond `accept_loss` blocks that shard's merge for ever. Letting the replay win at the first join is wrong if the late tail has no delete.
- **Later.** [known-26](known-26-second-replay-drops-the-first.md) is a second replay before the delete arrives.
- **Test.** `LifetimeMergeTest`
- **Script.** `system-tests/cases/merge/record_5_late_tail_leaves_deleted_version.py`
