# rollback-2: a restored leader merges an older deletion over a write of its current boot

Status: fixed

- **Found by** a model reviewer of [restore-1](restore-1-restored-leader-without-evidence-loses-write.md), of which it is the fixable part.
- **Kind.** Lost data. Trigger: a restore, a clock that is behind, an unreachable store and follower, and `accept_loss`, all without a group.
- **Promise.** An acknowledged write survives any failover in the leader cluster.
- **How it shows.** The restored leader answers a put with 200. After the reconnection, a deletion from before the restore has removed the document.
- **Cause.** The forgotten branch has the higher number, and the join ordered by that alone. But it ended before the leader's current boot.
- **Fix.** `BootInfo` lists the incarnations that the leader has begun during the boot. If a put, update or delete of one of them would lose to an operation of an epoch
  that the cluster led under an earlier UUID, `ForgottenBranches` gives it the origin of the join's own record. To every other cluster that is an ordinary later write.
  The displaced version goes to `convoy-conflicts` as usual.
- **Not reordered.** See restore-1.
- **Cost.** Up to 64 numbers in the cluster state. It needs feature level 3, also of the backup.
- **Checks.** The simulator's sequential model takes a reordered write as logged again (`SimulatedRecord.recordReorderedOperation`), with the content that the leader had before the join.
- **Test.** `ForgottenBranchesTest`, `ScriptedFailoverTest.restoredLeaderWithASlowClockKeepsItsWritesOverAForgottenBranch`, and
  `system-tests/cases/journal/rollback_2_forgotten_deletion_removes_new_write.py`.
