# Placement

[Placement groups](placement-groups.md) have since replaced the balancing of single streams and the moves by count.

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
measured rates are used only at rollover, and only for overloaded nodes, because a move separates the stream's generations.
Existing copies are balanced by count, and a hot plain index is never moved for load.

The first version moved each voter alone to the least loaded node of its zone. On 30 machines it put all four shards of the
hottest stream on the same three of nine nodes. Their write load was even, but every search of a stream reads all its shards,
so those nodes got most of the search work. `WriteBalanceTest` reproduced that, and showed three more faults:

| Fault | Change |
|---|---|
| Shards of one index share nodes | The number of sibling shards on a node ranks before its load |
| A paused follower measures no rate, and one that catches up a wrong one | The leader records the rate in the new index, which followers mirror |
| Voters that move separately leave their copyset | A shard's voters move together |
| A promotion follows 15 s without writes, so it shrank the hottest indices | It uses the recorded rate, and a rollover at most halves the shard count |

400 streams with Zipf rates, after one rollover, before / after. Load counts a primary twice. These are the controller's
decisions on synthetic samples, not CPU measurements.

| Nodes, events/s | Cluster | Nodes that hold the hottest stream | Highest load / mean | Most peers of a node | Streams moved |
|---|---|---|---|---|---|
| 9, 250,000 | Leader | 3 / 9 | 1.16 / 1.05 | 2 / 4 | 20 / 30 |
| | Paused follower | 3 / 9 | 1.32 / 1.07 | 2 / 6 | 0 / 48 |
| 60, 1 million | Leader | 42 / 48 | 1.26 / 1.18 | 2 / 4 | 64 / 84 |
| | Paused follower | 24 / 48 | 2.06 / 1.11 | 2 / 4 | 0 / 141 |
| 200, 3 million | Leader | 135 / 138 | 1.36 / 1.23 | 14 / 6 | 66 / 67 |
| | Paused follower | 108 / 138 | 1.65 / 1.15 | 6 / 7 | 0 / 224 |

Under the same load, the next two rollovers move 0-11 streams each. The guess that nodes had many replication peers was
mostly wrong: only the largest cluster had, and the smaller ones now have more than before.

## Moving copies by count

Three paused follower nodes were replaced by fifteen. The rebalancer took shards in name order, which in the benchmark is
the order of load, so one new node received 27 GB of future data and another 6 GB. It now orders them by a hash of stream
and shard number. A drain or repair sends a shard of 1,000 operations per second or more to the least loaded node of the
zone. In `WriteBalanceTest` the busiest of 15 nodes is then 1.08 times the mean. On real machines, with the rebalancer off,
five sampled nodes had 9-12 GB free near the end of the catch-up, and none ran out. The hash order has not been measured.

With the rebalancer off, that drain left nearly all primaries in one zone, whose five nodes then did every import.

## What failed

- Rebalancing stopped at 16 against 44 copies per node. A round in which every shard was in a joint configuration moved
  nothing, which was taken for convergence.
- Removing a voter that was the primary named a successor in the same step. If that one was still empty, it nominated the
  leaving voter, which reversed the change, ten times a second forever. The controller's own tests missed it, because their
  primaries do as they are told; the simulator, with the real replication code, found it. The primary now hands over first.
