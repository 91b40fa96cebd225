# Reads without controllers

## Problem

With two of three controllers down, every search waited 10 s for a catalog lease and then got 503, although every shard had a live copy. A load balancer
could not move on, and a dashboard that tolerates old data had no way to say so.

## Decision

| Read on a node without the lease | Result |
|---|---|
| `allow_incomplete=true` and no freshness bound, explicit or default | Answered from the last state, as `incomplete` with unbounded staleness |
| The same with an API key | 503, because the last state may lack the key's revocation |
| Any other | Waits until 5 s after the last renewal, which covers the replacement of a paused Raft leader. From then on, 503 at once |

The 5 s count only while the node sends heartbeats (`NodeLeaseTracker.hasLostControllers`). A node that was itself paused has not asked yet, and would otherwise
refuse the requests that queued during its pause.

A coordinator that has its lease still lets a copy without one decline, so that the answer comes from another copy and needs no mark.

## Result

With two of a follower's three nodes killed and one index, searches with `allow_incomplete=true` took 4-11 ms throughout. The first other search after the lease's end waited
0.9 s for its 503, and the later ones 2-4 ms (one run).

## When a node confirms its catalog

A lease counts once the node has applied the Raft leader's state, and its renewal waits for no disk. A node confirms its catalog before it reports an index as missing, before it
resolves the targets of a change, and for a `refresh`. That costs one Raft entry.
