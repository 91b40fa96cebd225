# archive-2: a lease that a follower never uses stops a generation's expiry for 12 hours

Status: fixed

- **Found by** a model tester of the fix of [takeover-4](takeover-4-paused-follower-loses-lease.md), on real processes. Kind: a stall of retention, with green health. Release 0.4.0 passes the script.
  It takes a pause of a follower across a promotion, during which a generation is frozen.
- **Promise.** An expired generation is kept only until "the successor follows again" (lifecycle.md).
- **How it shows.** West holds a whole generation and pauses its stream. After a switchover, the new leader freezes the generation. West resumes and catches up.
  The generation does not expire, and `_ilm/explain` shows no problem.
- **Cause.** `PromotionLeases.addLeases` stores an idle lease at position 0, and the freezer waited only 5 s for its use. A follower that received a final record
  for a log that it held never subscribed. `UnreplicatedGenerations.findLag` thus saw an idle, lagging lease until that expires.
- **Fix.** A follower's primary confirms a frozen log only after it has subscribed once in its term. That moves its lease to the final end, whatever had left it behind: a pause, a slow link or a download.
  The freezer's wait is gone. A follower that still runs 0.4.0 behaves as before.
- **Rejected.** Ignoring an unused lease on a frozen generation, which cannot tell a member that holds it from one that lacks it. A freezer that waits for the lease: one pause would keep generations unfrozen.
- **Cost.** At most one more subscription for each shard that a follower freezes, which therefore needs the link to the leader.
- **Test changed.** With and without this fix, one seed of `ScriptedSealingTest` took an offer from its warm-up, 19 s old, for the running handover. The trace shows that generation unsealed at its handover, as required.
  The test now ignores the offers of its warm-up.
- **Script.** `system-tests/cases/catalog/archive_2_unused_lease_stops_expiry.py`
