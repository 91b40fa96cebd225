# history-8: duplicate removal takes an earlier deletion for the later one, and deletes an event that every region holds

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Lost data. Trigger: one broken link in the leader cluster, and at any later time a failover with `accept_loss`.
- **Promise.** An acknowledged write survives a failover, and a create after a delete succeeds.
- **How it shows.** A node loses its link to the Raft leader. An event is deleted in one generation and then created again in the next,
  on that node. Every region has the new event. After home is killed and its loss is accepted, the event is gone, without a conflict
  entry.
- **Cause.** A primary logs in the incarnation of its own node's state (`PrimaryWrites.validateWrite`). Any election can begin an
  incarnation, and other nodes learn it later, so incarnations do not order writes to different shards in real time. The delete got the
  new incarnation and the later create the old one. `EventCopy.takesPrecedence` compares branches first, so the tombstone supersedes
  the event. `accept_loss` makes `DuplicateRemoval` scan the whole log.
- **Suggested fix, untested.** Return the branch with each id check, and let the write index refuse the create with a retry until its
  node has reached that branch. For data that is already stored, order two copies of one epoch by generation unless a loss or restore
  lies between their incarnations. The catalog lease is not enough, since elections do not wait for it.
- **Same mistake.** By reading: the same removal runs without `accept_loss` if the two operations are in a tail, or after two
  promotions in quick succession. `EventCopy.isLater` orders the erasure of conflict entries in the same way.
- **Script.** `system-tests/cases/replication/history_8_older_deletion_removes_later_event.py`
