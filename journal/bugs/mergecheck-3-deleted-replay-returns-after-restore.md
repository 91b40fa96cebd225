# mergecheck-3: an event that a restored leader stored again and deleted returns with a later generation

Status: open

- **Found by** the simulator, and then shown by a model tester. The fix of history-8 caused it; commit 034bf420 keeps the event deleted.
- **Kind.** An acknowledged delete is undone. Trigger: a leader is restored from a disk snapshot, and takes writes before it learns of that.
- **Promise.** A merged document is as if both clusters' operations ran in origin order.
- **How it shows.** After the snapshot, the stream rolls over and takes an event, which a follower holds. The restored leader stores the
  event's replay in the first generation, and acknowledges its deletion. After the merge the event is in the second generation.
- **Cause.** `EventCopy.supersedes` lets no tombstone supersede a copy in a later generation. It assumes that the deleted event was created
  before that copy, but a restored leader creates events in a generation that had been rolled over.
- **Suggested fix, untested.** Apply the tombstone if its event was created after a boot that did not know the later generation.
- **Why it is open.** A tombstone does not record when its event was created. The same two records result if the event was deleted and created
  again after the snapshot, and the restored leader deletes the first one again. Applying the tombstone would then lose an acknowledged event,
  as in history-9, which is worse. A fix needs the create's origin in `EventVersion`, which is a change of the stored format. It was not tried.
- **Same mistake.** `DocumentChecker` expects no event here, so a seed with this history fails the simulator.
- **Script.** `system-tests/cases/merge/mergecheck_3_deleted_replay_returns_after_restore.py`
