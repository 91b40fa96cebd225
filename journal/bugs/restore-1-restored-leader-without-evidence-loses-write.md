# restore-1: a restored leader that can learn nothing of its forgotten branches loses a new write to an older deletion

Status: fixed

- **Found by** a model's reading of the fix of [journal-5](journal-5-restored-leader-with-slow-clock.md), and then shown on real processes.
- **Kind.** Lost data. Trigger: a restore, a clock that is behind, an unreachable store and follower, and `accept_loss`, all without a group.
- **Promise.** An acknowledged write survives any failover in the leader cluster.
- **How it showed.** As in journal-5, but the operator ends the wait with `accept_loss`. The put got 200, and the leader restarted. After the reconnection the
  older deletion had removed it. Without a restart, a deleted event returned if the forgotten branch had updated it.
- **Cause.** Branches are ordered by number. The leader must choose one above a number that nothing within its reach knows, and only its clock hints at it.
  A merge corrected the order for the current boot only ([rollback-2](rollback-2-forgotten-deletion-removes-new-write.md), [erasure-2](erasure-2-forgotten-deletion-removes-new-event.md),
  [erasure-3](erasure-3-forgotten-catalog-change-prevails.md), [forgotten-1](forgotten-1-deleted-index-returns-after-restore.md)).
- **Fix.**
  - An `accept_loss` that ends the wait after a boot sets `keeps_incarnations`. Until a member has reported, further boots keep the list of incarnations, so their writes count as the current boot's.
  - `ForgottenBranches` logs an event's delete again at the origin of the forgotten update. A new origin would also have removed a later create of that id in another generation.
- **Cost.** The rule chooses between two histories that leave the same records. Let boot D delete, and boot P, which reaches nobody, put. The orders D, P and P, D leave the same disks, store
  and follower. `accept_loss` is taken as the operator's word for D, P. If a backup is taken between that call and the first report and is later restored, P's writes prevail again, and
  the versions that they displace go to `convoy-conflicts`.
- **Rejected.**
  - *Keeping the incarnations after every boot until a member reports.* Every backup beside a dark follower would then reorder writes, also with correct clocks.
  - *Keeping them until every member has reported.* One lost member would keep the flag set for good.
  - *Refusing writes until every follower has answered.* `accept_loss` exists to end that, and without a store it would stop writes at each restart beside a dark follower.
- **Limits** (failover.md). None was reproduced.
  - The leader did not wait, because its store is missing or was restored too, its clock is behind the forgotten boot but not behind the backup, and it boots again before the merge. Nothing then tells D, P from P, D.
  - A follower or joiner has written the index, or another cluster has led a later epoch. That cluster's write can precede or follow the restored leader's, and both orders leave the same records.
- **Second fix.** A member's catalog can arrive before its failover message, and was then merged before the leader knew of its restore. `CatalogPoller` now checks the boot that this catalog
  records first. That was shown only in `RestoreEvidenceTest`.
- **Fixed later.** An index that the forgotten branch created under a name that the restored leader deletes: [restore-4](restore-4-forgotten-index-outlives-deletion.md).
- **Tests.** `MembershipWithoutGroupTest`, `ForgottenBranchesTest`, and in `system-tests/cases/journal`, `restore_1_accepted_loss_with_slow_clock.py` and `restore_1_deleted_event_returns.py`.
