# Placement

## Work in proportion to the change

A rollover must not scan 100,000 shards. The controller keeps per-node counts and a queue of unsettled shards, and derives
each step from the persisted placement. An index from node to shards was considered and not built: node events are rare,
and every new Raft leader would have to build it first. With plain scans, replacing the Raft leader and reassigning its
primaries takes 0.30-0.44 s at 25,200 shards and 0.37-0.62 s at 100,000.

## Copysets

Replication batches per node pair, so few peers mean large batches. Fixed triples give two peers but put a dead node's
primaries on two nodes. Groups of two nodes per zone give five peers. The group is only a preference, which yields at 20%
imbalance, so adding a node forces no moves. With 60 nodes and 600 streams, no node has more than five peers, and copy
counts differ by at most 4 (`PlacementTest`). The effect on CPU was not measured.

## Balancing write load at rollover

Moving a hot shard copies up to 50 GB that will be cold within the hour. Placing its successor elsewhere copies nothing. So
measured rates are used only at rollover, and only when the move gains 20%, because it separates the stream's generations.
Existing copies are balanced by count. This is tested on synthetic rates only; a hot plain index is never moved for load.

## What failed

- Rebalancing stopped at 16 against 44 copies per node. A round in which every shard was in a joint configuration moved
  nothing, which was taken for convergence.
- Removing a voter that was the primary named a successor in the same step. If that one was still empty, it nominated the
  leaving voter, which reversed the change, ten times a second forever. The controller's own tests missed it, because their
  primaries do as they are told; the simulator, with the real replication code, found it. The primary now hands over first.
