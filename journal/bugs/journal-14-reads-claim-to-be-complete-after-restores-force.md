# journal-14: reads claim to be complete after restores, `force` or `accept_loss`

Status: open

**This is a limit of the design.** Every disk that knew the write is gone, or the operator gave its holder up. What remains equals the state after a crash without that write, in which the read is complete.

- **Found by** a model tester's reading of the admitted limits, at 034bf420, and then shown on real processes.
- **Kind.** Wrong answer. Trigger: an operator's action.
- **Promise.** While the leader may lack acknowledged writes, every read reports `incomplete`.
- **How it shows.** Home is backed up, cut off, acknowledges a write, and is restored without `mark_restored`. Once east is reachable again, a
  `max_staleness` read is complete and lacks the write.
- **Cause.** A leader can wait only for the members and epochs that something within its reach names.
- **Fixed parts.**
  - A cluster that was restored from before it had a follower answered as complete until that follower reached it. Its object store now lists the
    members (`LeaderRecords`, `MembershipWithoutGroupTest.leaderAwaitsAFollowerThatOnlyItsStoreRemembers`). The store answers about a second after the
    boot. Waiting for it would make every cluster without followers `incomplete` whenever it boots while its store is down.
  - A restore from file copies went unnoticed ([disks-3](disks-3-file-copy-passes-for-restart.md)).
  - `mark_restored` had no effect at feature level 1 (operator-5).
  - A restore went unnoticed although the store held a later upload, or the backup was over 70 s old ([rollback-1](rollback-1-unmarked-restore-behind-store.md)).
  - A leader with followers answered as complete before its store had answered ([known-23](known-23-restored-leader-complete-while-store-is-down.md)). A cluster without followers still does.
  - After `accept_loss`, a read did not show whose writes it could lack. `_freshness.excluded_members` now names them in every region, until they report. A forced leader is `incomplete` until that call, so this covers it too (the script of known-21).
  - A group's leader answered as complete beside a member that lacked the group ([known-21](known-21-promotion-before-the-group.md)).
- **Why no fix is possible for the rest.**
  - *A restore of which the store holds no evidence, two lost clusters, or a lost manual leader that nobody heard of.* Every disk that knew of the write is gone. The remaining
    disks, stores and members are in a state that a crash without that write produces too, after which reads must become complete. Only a record
    outside the cluster before each acknowledgement would tell the two apart, and that is synchronous replication between regions.
  - *Writes beside a forced leader, or of an excluded member after `accept_loss`.* Both calls exist to go on without a cluster that cannot be reached.
    Whether that cluster is down or cut off and writing looks the same, so reads would have to stay `incomplete` for good.
    The majority that a forced member has left cannot name it: it gets the same messages as in an ordinary outage of that follower, in which fresh reads must continue.
  - *Writes before a join.* The leader does not know that the other cluster exists.
- **Checks.** The simulator's `Exemptions` waive exactly these writes, so they stay.
- **Script.** `system-tests/cases/journal/journal_14_undetected_restore_reads_complete.py`

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: keeping reads `incomplete` after `accept_loss`, which ends fresh reads for good after the loss of one region; and letting the majority name a silent member, which it would do in every outage. Each remaining case needs a record outside the cluster before the acknowledgement.
