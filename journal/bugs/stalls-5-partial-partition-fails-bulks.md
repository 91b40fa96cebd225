# stalls-5: two nodes that cannot reach each other fail all their bulks

Status: fixed

Found by a model tester at commit 034bf420. Kind: hang. Trigger: ordinary fault.

## Promises

- Writes continue while a backup is slow or down, and when a primary fails.
- A write to a shard without a primary or majority is retried for `timeout` (1m per 4 MiB).

## How it shows

40 to 60 s after the cut, each bulk through either node waited for its whole timeout, and a third of its items got 503. Health was green,
and both nodes reported that they were writable.

## Cause

`WriteOperation` sends only to the primary, and reports no failure to the controller.

## Fix

Nodes report closed connections to the Raft leader, which has all nodes probe those addresses. Both ends of a link that fails while other nodes'
links work are [impaired](../../docs/placement.md#impaired-nodes), and hand their primaries to voters that both can reach. The probes continue
until the link works, because the handovers end the traffic that revealed the fault.

Rejected: probing all pairs all the time, which grows with the square of the node count.

## Same mistake

A node that reaches the Raft leader and few other nodes is impaired alone, and fails `/_failover/writable` (`VARIANT=isolated`). Its problem
`writes` makes health red meanwhile. A shard without another voter cannot move, so a coordinator that cannot reach it answers 503 after `timeout`, as for any shard without a reachable primary.

## Cost

By the timeouts, bulks fail for about 20 s until the fault is confirmed. In a cluster of three nodes, one then holds all primaries. A new Raft
leader does not know the failed link, so the fault can show once more after an election.

## Test

`ImpairmentDetectorTest`, and `system-tests/cases/stalls/stalls_5_partial_partition_fails_bulks.py`.
