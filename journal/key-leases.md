# Revoking an API key in every region

The rules are in [Security](../docs/security.md#api-keys). Alternatives were rejected by argument.

## Problem

Only the leader could confirm that a member had every revocation. The confirmation had to outlast a failover, so it lasted 90 s. That gave two faults:

- A member that was cut off served a revoked key for 90 s after the revocation had got 200 ([restore-2](bugs/restore-2-cluster-out-of-reach-accepts-revoked-key.md)).
- A member that had only lost its link to the leader refused every key after 90 s ([known-30](bugs/known-30-one-cut-link-refuses-keys.md)).

## Design

The members of a group already exchange a message every 400 ms. The request now carries the sender's catalog marks, and the response the changes of keys that those marks do not cover.
The requester stores them, and refuses those keys until its catalog has the change. It learns no hash, so a new key still needs the leader.

A majority holds each revocation before the wait for it begins, and two majorities intersect. So a cluster that a majority has answered since that time refuses the key. Each node accepts keys for 15 s after such
an exchange (`KeyLease`), or after the leader has confirmed its catalog. The leader answers the revocation once the polls of every member show that all its nodes have applied it, or else after 16 s (`RevocationBarrier`).

That exchange runs on the controller's thread, which a [long transaction](long-transactions.md) can block for more than 15 s. Once a lease is 3 s old, `FallbackKeyLease` therefore repeats it on another thread, from the committed states of both sides.
It can store nothing, so a revocation during such a stall makes that cluster refuse all keys until the stall ends.

A member that knows of its restore, or has never applied a catalog, confirms nothing, because it may have been part of the acknowledging majority.

| Option | Why not |
|---|---|
| Relay the leader's confirmation through the third member | It fixes known-30 only. The lease must still outlast a failover |
| Keep 90 s, and let the revocation wait that long | Clients time out, and the access ends no sooner |
| Relay the whole catalog between followers | A follower's shards follow the leader's directly, so it would list indices that it cannot fill |
| Answer 503 to a revocation while a member is dark | No revocation would succeed during a region's outage |
| Compare marks instead of a hash in the barrier | Marks advance with every rollover, so each poll would need a second set of them: those that all nodes have applied |
| A lease below 15 s | The write lease shows that 15 s outlasts a change of the Raft leader on both sides |

## Cost

- A member without a majority refuses keys after 15 s, where it had 90 s. The admin secret still works.
- A revocation takes 16 s while a follower is out of reach, and otherwise one more catalog poll.
- Each message between members of a group carries the catalog marks.

## What remains

- Without a group no lease is possible ([revocation-1](bugs/revocation-1-follower-without-group-accepts-revoked-key.md)).
- Below feature level 5 the 90 s apply, so a revocation [names a silent member](bugs/silence-1-revocation-during-upgrade.md). A member that is cut off just as the level rises keeps the 90 s too.
- A member that an operator has taken out of the group, by `DELETE /_failover/group` or `force`, needs no lease. The leader cannot know that while it is cut off.
- A restore that nobody detects can remove a revocation from the majority, as it can any catalog change.
