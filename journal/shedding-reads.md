# Cold and saturated followers

## Problem

Two faults had one root: a node reacted to its own queue, and knew nothing of the others'.

- Under a sudden load, cold nodes refused searches. The [limit of 64 tasks and 100 ms](shard-positions.md#overload) applied after 1 s of backlog, and a JVM needs about 10 s to compile the read path.
- In the [fourth run on 60 machines](where-the-time-goes.md#fourth-run-43ebf3df-on-the-same-layout), five follower nodes were saturated while six had nothing to search, and staleness reached 34 s.

The samples of that run, by node and over a minute, show why nothing moved the load:

| Finding | Cause |
|---|---|
| In east, the saturated nodes mostly had peers with the same shards at 55-80% of their CPU time. They differed by steal and by sealing | A coordinator kept to the copy in its zone. It avoided a node only while one of its own hedged requests was unanswered, and it sent each node about 20 a second |
| In west all three nodes of one set were saturated, and seven to nine nodes had no copy | A replica needed a node under 40%. Coordinating 205 searches a second took nodes without copies to 31-61% |
| The few replicas opened about 50 shards a second, and their voters 2,000 | A stream needed 15% of a node's searches, and the replica then got half of that one stream's |
| `replication` ran for 0.1 cores, and waited for a core for 0.6-0.76 | It was one of about ten runnable threads. Five or six were search threads, because a quantum in wall time demotes starved searches and starts further ones |

The machine was shared in all local runs below, and unless stated each figure is one run.

## Refusal

A queue may now delay a read by 3 s until it has not emptied for 10 s. The limit then halves each second. A step from 3 s to 100 ms would refuse every read for 3 s.

A backlogged node also used to send its own reads to other copies. When all are cold, that makes each search remote and more expensive. Shedding replaced that rule in the same commit, so the two gains were not measured apart.

Two regions of three nodes on six cores, `--steady-state --streams 100 --rate 20000 --search-rate 1500`:

| | Before | After |
|---|---|---|
| Failed searches | 9,648 | 0 |
| p99 search in the warm-up's intervals of 5 s, ms | 603-2,101 | 30-1,095 |

With 400 streams and a ramp in place of `--steady-state`, the six cores were saturated throughout:

| | Before | After |
|---|---|---|
| Failed searches | 8,929 | 0 |
| p50 and p99 search, ms | 6,300, 7,545 | 162, 1,135 |

A lasting overload is refused as before. One node on one core got 700 aggregations a second, about twice its capacity. These are the seconds from 18 to 24, in two alternating runs at a load average of 80:

| | Answered per second | Their p50 and p99, ms | p99 of a refusal, ms |
|---|---|---|---|
| Before | 391; 344 | 221, 452; 253, 447 | 191; 190 |
| After | 200; 413 | 869, 1,468; 210, 410 | 224; 154 |

The slow run was not explained. The price of the change is that the first 15 s of a real overload have latencies of seconds.

In the steady state, the first 5 s of the measured generation still took 1 s or more. The suspicion that sealed searches hold up the I/O threads was wrong: a profile of those seconds had 265 samples on search threads and 22 on HTTP threads.
They are the JVM's first searches of sealed files. A quarter of their time loaded blocks into the empty cache, and the first second had 30 deoptimizations. A warm-up of that code was not built.

## Shedding

| Option | Outcome |
|---|---|
| Rank nodes by their latency at the coordinator | Rejected by reasoning: an expensive search looks like a slow node |
| A flag in the response, and a fixed time of avoidance | Rejected by reasoning: all reads leave at once and return at once |
| Utilization in the cluster state | Rejected by reasoning: it changes every second, and each change goes to every node |
| **Each response states the fraction of reads that its node sheds** | Chosen. It costs one byte |

The fraction rises by 0.5 a second while a read waits for a thread, and falls by 0.05 a second otherwise. The first 200 ms of a queue shed nothing. A read draws one random number for all nodes, so reads move by the difference of two fractions.
That is the bound: in a general overload all nodes reach 0.9 and nothing moves. A coordinator forgets a fraction after 3 s.

Five nodes on one core each, of which one lost 60% of its core to another process:

| Searches/s, collector | p50, p99, p99.9 before, ms | After |
|---|---|---|
| 3,500, ZGC | 1.4, 185, 1,106 | 2.3, 79, 176 |
| 2,000, G1: p99 of each 5 s | 13-667, median 122 | 18-1,029, median 46 |

Stalls of the whole machine set the highest figures, so these runs show no regression and prove no gain. They also do not reproduce the fleet: with 700 searches a second and coordinator, some hedge is nearly always unanswered, and the old rule works.
The second run with G1 ended with a node reported as down during the final sealing. Its logs were not kept, and the run with ZGC did not repeat it.

## Search replicas

Commit a35b4f7d let a node take a replica if it used under 0.6 times the busy node's CPU time, instead of under 40%. A relief took the streams with 5% of the node's searches or more, until they had 60%.
It was reverted. No run had shown a gain, and in `NoisyFleetTest` 60 nodes then had 275 replicas instead of 85, each of which indexes all events of its shard. The [fifth run on many machines](where-the-time-goes.md) still had it.

A replica still holds only the write shard. A voter that is asked without it must fetch its hits from older generations, so a lookup costs it little less than before.

## Following on a saturated node

`replication`, `wal-write` and the transport threads other than those for searches have nice -5. Lowering the searches instead would put them behind compactions, and raising the workers would starve the flushes, as [happened before](sustained-overload.md#zgc-with-full-budgets).

One follower node with two thirds of a core, 20,000 events/s in 200 streams and about six times the searches that it can answer. The two versions ran side by side, three times:

| Staleness, ms | Equal weights | Nice -5 |
|---|---|---|
| p50 | 325, 256, 301 | 220, 242, 252 |
| p99 | 6,423, 1,535, 1,170 | 1,635, 1,300, 3,265 |

The median fell in each pair. The first pair suggested a gain at p99 too, which the others did not confirm. The change therefore rests on the fleet's samples.

On a promoted follower, searches should leave the primaries by shedding, because writes starve their threads. That was not measured.

## Why a search opened 5.6 shards

The guess was generations that no term directory covers. The counters contradict it: the figure was 4.9 before the rollover and 5.4 a minute and a half after it. Coordinators routed 2.7 shards one by one, which are those of the write index, since the hottest streams have several.
The other three are probably generations with hits; an answer had 13 hits, and a preloaded generation about 200 events per stream.

A profile of 30 nodes was flat. Of the read path, matching took 30%, opening shards 10% (two thirds of it indexing the tail), the term directory 4% and compiling the query 5%. Nothing there was both cheap and safe to remove.

## Three checks

| Case | Result |
|---|---|
| Two of a follower's three controllers are paused, or killed; 400 searches of each kind in 20 s | All with only `allow_incomplete=true` succeeded. After 5 s all others got 503, within 17 ms. Beside paused nodes some successful ones took 1 s, probably because the budget for hedges was spent |
| A heavy search through a node without a copy, against one with a copy | 2.5 times the CPU time in one run and 1.4 in another, against a limit of 1.5. These searches now take 15-35 ms, so the figure is mostly compilation on three nodes against one. After a longer warm-up it was 1.3, with no hedge in 100 searches. Forty aggregations cost 2.6-3.4 times as much, with at most one hedge; probably only a local search skips the partial results |
| A home zone is cut off in stages (`home_zone_partition`) | **Still open:** 61 of east's and 3 of west's 371 searches with `max_staleness=2s` got 503, and no answer was wrong. In 58 of them the catalog was too old |

In the last case east cannot reach home's Raft leader, while home sees no fault and elects no other. A search waits only for a catalog that is under 6 s behind. A longer wait would hide this fault and delay every refusal in a real partition.
The fix is a relay for the catalog through another node of the leader cluster, which is a change of the protocol and was not built.
