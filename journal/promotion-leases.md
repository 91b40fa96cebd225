# Retention leases after a promotion

## Problem

A follower takes a [retention lease](retention-leases.md) by subscribing. A new leader therefore had none for a member that was unreachable or paused, and retention,
compaction and the admission of feeds all read that as "this member needs nothing" ([takeover-1](bugs/takeover-1-new-leader-expires-unreplicated-generation.md), [takeover-4](bugs/takeover-4-paused-follower-loses-lease.md)).

## Options

These were compared by reading the code; only the last was built.

| Option | Why not |
|---|---|
| The promotion gives every member an idle lease on each unfrozen shard | It misses the frozen generations, which a promotion must not touch. A follower does not know the other members' current UUIDs, or which names they skip |
| A missing lease always counts as lagging | An expired lease is missing too, and so is that of a follower that has frozen or skipped the index. Retention would be 12 hours late for good |
| Mirror the leader's leases to the followers | Each advance of a lease would cross every link, and the copy is outdated exactly when the leader is lost |
| **One record per promotion, and real leases at a member's first report** | Chosen |

## The rule

`LeadershipInfo.promotion` holds the time of the promotion and the *absent* members, whose catalogs have not been merged since. `PromotionLeases` reads it.

- **Retention.** A missing lease counts for one lease period from the promotion, or from the creation of the index if that is later. It delays the expiry while the member is absent or has not mirrored the rollover.
  For a connected member the generation expires, and its copies stay until that member has mirrored the deletion.
- **The predecessor** holds a shard without a record of the new epoch, if its reads were complete when it was last mirrored. Without this exception, each failover would stop all retention for 12 hours.
- **Compaction** waits for an absent member, unless that is a former leader with an outstanding report. Such a leader never fetched, and copies what was compacted from the store.
- **The first report** stores idle leases from position 0, on the unfrozen indices that the member has and on the later generations of its streams. Such a former leader gets only the latter. A primary's report no longer drops a lease that it has not seen.
  A follower subscribes once before it freezes a shard, or such a lease would stay at 0 ([archive-2](bugs/archive-2-unused-lease-stops-expiry.md)).
- A promotion drops the leases that the cluster had from an earlier period as the leader.

No capability is needed. A controller of 0.4.0 ignores the record, and a later one stores it for a promotion that has none, as of that moment.

## What the simulator shows

Random seeds cannot judge these rules: their lease periods are seconds, and their expiring stream takes no writes. `RetentionScripts` has eight fault sequences with long periods and the invariant `KEPT_FOR_SUCCESSORS`.
`SuccessorMutationTest` reverts nine rules, and every mutant is detected: the missing lease, the wait of a compaction, the leases of the first report, the pause of a built-in policy,
the release by a majority, the releases at the shard limit and at the catalog's budget, and two limits of the predecessor's exception. `is_automatic` has only unit tests.

One sequence failed `NO_SILENT_GAP` without a mutation. A former leader outside a group gave its new copy of the successor's generation the freshness that it had had as the leader,
and kept that while it replayed the history. Such a read is `incomplete`, but its staleness was too low. A download from the store had hidden this, unless nothing was uploaded yet.
A copy of an index whose leader's catalog the node has not applied before now starts without freshness.

## Cost

While a member is absent, expired generations and uncompacted history stay for up to `index.retention_lease.period` after each promotion. `accept_loss` ends both, and a low disk the former.
With a member that stays unreachable, each new generation lives for at least that period, also if the member follows other names only.
