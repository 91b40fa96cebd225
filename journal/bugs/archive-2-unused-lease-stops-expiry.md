# archive-2: a lease that a follower never uses stops a generation's expiry for 12 hours

Status: open

- **Found by** a model tester of the fix of [takeover-4](takeover-4-paused-follower-loses-lease.md), on real processes. Kind: a stall of retention, with green health. Release 0.4.0 passes the script.
  It takes a pause of a follower across a promotion, during which a generation is frozen.
- **Promise.** An expired generation is kept only until "the successor follows again" (lifecycle.md).
- **How it shows.** West holds a whole generation and pauses its stream. After a switchover, the new leader freezes the generation. West resumes and catches up.
  The generation does not expire, and `_ilm/explain` shows no problem.
- **Cause.** `PromotionLeases.addLeases` stores an idle lease at position 0, and `Freezer.awaitsSubscription` waits only 5 s for its use. A follower that receives a final record
  for a log that it holds never subscribes. `UnreplicatedGenerations.findLag` thus sees an idle, lagging lease until that expires.
- **Suggested fix.** Treat an unused lease on a frozen generation like a missing one, once the member has mirrored the freeze and is not paused. Or let the freezer wait for as long as such a lease is unused,
  at the cost of unfrozen generations during a pause.
- **Same mistake, by reading.** Any member that needs over 5 s from its first report to its subscriptions: one with many shards, a slow link or a second outage.
  A former leader that returned over a round trip of 1.2 s did not show it. `HistoryDemand` counts the same lease, but a delete during the pause made the follower subscribe, and its erasure finished.
- **Script.** `system-tests/cases/catalog/archive_2_unused_lease_stops_expiry.py`
