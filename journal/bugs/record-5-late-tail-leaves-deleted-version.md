# record-5: a tail that arrives after `accept_loss` leaves a deleted version in place of a replayed create

Status: open

- **Found by** the reading of the fix of [record-4](record-4-replay-stores-deleted-version.md), and then shown on real processes. Kind: wrong answer.
- **Promise.** A document ends up as if all operations had run in origin order (tail-recovery.md).
- **Trigger.** One leader replaces a document, a second deletes it, and a third answers 409 to its repeated create. The loss of the second is accepted, the first returns, and then the second returns after all.
- **Cause.** A record has one source. `accept_loss` ends the wait of `ReplayGuard`, so the first join replaces the replayed source. By reading, a hidden index and one with a pending deletion do the same without that call.
- **Not built.** The record would have to keep the replayed source until no tail can arrive, which changes the stored and the exchanged format. Waiting beyond `accept_loss` would block that shard's merge for ever.
- **Script.** `system-tests/cases/merge/record_5_late_tail_leaves_deleted_version.py`
