# stalls-6: one node without its cross-region link stops a follower's shards

Status: fixed

Found by a model tester at commit 034bf420. Kind: hang. Trigger: ordinary fault.

## How it shows

After 60 s the follower had 20,080 of 28,800 events and refused every fresh read. It reported `lag_operations: 0` and green health.

## Cause

`SourceTarget` pulls only from primary to primary, and neither role moves.

## Fix

The probes of stalls-5 also cover other clusters' addresses. Each cluster finds its own node that fails to reach an address which its other
nodes reach, and moves that node's primaries. No message between the controllers is needed.

A leader's node that has never heard from the follower sees no connection close. All nodes therefore probe one seed of each other cluster in every
fifth round, and that seed has its own cluster probe the sender in return.

## Same mistake

The same rule moves the primaries of a follower's node that is cut off (`VARIANT=follower_node`). A Raft leader without the link would still stop
the catalog, and with it all fresh reads, so it passes its role to another controller (`VARIANT=follower_raft_leader`).

## Cost

A few small requests between two regions per node every 5 s.

## Test

`ImpairmentDetectorTest`, and `system-tests/cases/stalls/stalls_6_partial_partition_stops_follower.py`.
