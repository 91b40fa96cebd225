# Old generations as bits of one list

## Problem

On 320 machines a search cost 3.5 ms, and over half of that went to choosing, checking and excluding single shards ([where-the-time-goes](where-the-time-goes.md)).
The [shard sets](shard-sets.md) were a shortcut. A set dissolved into its shards when its first node was overdue and the shards' other voters differed, and in every failover, refusal and
stale answer. Overload causes all of these, so the cost of a search rose exactly when CPU was short.

## Options

| Option | Verdict |
|---|---|
| One set per distinct list of copies | Never dissolves, but rebalancing can make as many lists as generations. Not built |
| Split a set lazily by node, and cache the parts | Random tie-breaks make exponentially many parts, each with its own state on the data node. Not built |
| **One list per stream. A request, a node's copies, an idle group and a failure are bit sets over it** | Chosen. Any routing costs a few words per node, so no case is left to fall back to |

A data node derives the list from its own state and compares the hash, so a rollover needs no second round trip. For a node of 0.3.0 each bit set becomes a list of its own.

## Fewer nodes

A week of a stream lies on 2.5 nodes per zone of a 60-node region. A lookup without a time range must ask all of them for its total; a filter of a week's terms on every coordinator would be far too large.
A search with a range now skips frozen generations by the catalog's time ranges. I took those to cover every event, and they did not: see [ranges-1](bugs/ranges-1-search-skips-recovered-events.md).
A follower can also unfreeze a generation after the barrier of a `refresh`, which therefore has a second one there.

## Local results

`benchmarks/faults/measure_lookups.py`: two regions of six nodes on four cores, at a load average of 70 to 130. Each cell is one run of 3-4 s, in us of the search path's threads, for 2 generations / 168 on one
replica set / 168 on two nodes per zone. The JVMs were far from warm, and runs differ by about 15%. "After" is the first commit alone.

| State and search | Before | After | Ratio to 2 generations, after |
|---|---|---|---|
| Metadata changes each second; a shipment | 570 / 755 / 910 | 552 / 648 / 892 | 1.17, 1.62 |
| The same; an absent shipment | 575 / 676 / 853 | 519 / 556 / 770 | 1.07, 1.49 |
| The same; the last 15 minutes | 559 / 689 / lost | 597 / 674 / 593 | 1.13, 0.99 |
| A node pauses 60% of the time; a shipment | 532 / 951 / 1,214 | 539 / 654 / 908 | 1.21, 1.68 |
| The same; an absent shipment | 563 / 681 / 983 | 475 / 568 / 806 | 1.20, 1.70 |
| The same; the last 15 minutes | 584 / 685 / 1,076 | 511 / 518 / 553 | 1.01, 1.08 |
| A dead node; the last 15 minutes | 506 / 809 / 1,143 | 465 / 505 / 494 | 1.09, 1.06 |

In every state a search routed one shard, and checked and opened one or two. **The goal of 1.2 is missed for lookups without a range over several nodes,** because the second node costs as much as most of the first.
The "before" column is also far from the fleet's blow-up: two streams keep every table in the processor's cache.

## What the next fleet run found

With 400 streams on 60 saturated nodes, a search still checked 64 shards and rescanned 24, and made 5.6 remote requests, 1.05 hedges and 0.5 failovers. The region answered 5,000 of 12,500 searches a second, and did not recover.

| Cause | Share of all CPU | Change |
|---|---|---|
| Any change of a stream made each coordinator read all of its generations, from a tree whose lookups miss the cache. Concurrent searches of all streams each did so | 7.3% | Only changed generations are read, by one thread. A wildcard is planned on a search thread |
| Many frozen copies were active in replication, and were checked one by one. Why they were active was not traced | About 9% | A copy with its final log shares the state's freshness, active or not |
| A hedge after 20 ms and a failover after each 429 doubled the load, and moved reads to other zones | | A budget of one in 20, with a burst of 20. A node is avoided only after such a retry. Silence of 1 s needs no budget |
| A refusal filled stack traces on both nodes | About 1% | A response of one byte |
| The caches learned of a state after 17 other listeners, and missed until then | Read from the code | They learn of it before it is published |

Their gains were not measured one by one, and the first three only as counts. Four nodes with 200 streams of 16 generations, overloaded while their JVMs were cold, made 0.02-0.04 hedges per search and
worked off their backlog under load. Afterwards a lookup checked 1.00 shards and rescanned 0.01. My mistake was to reproduce with few streams.

## Fixed costs

A remote search needs three reads, three writes and three wake-ups. On a coordinator those system calls and switches were about 45% of a trivial search, and no other item exceeded 6%. Half of its cost is therefore the floor on this machine.

| Change | Result |
|---|---|
| Each HTTP thread has its own connections for searches | 3.0-3.5 wake-ups and 415-465 us on the coordinator became 1.7-1.9 and 339-390 us (four alternating runs at 500 searches/s). It costs one connection per peer and HTTP thread |
| The term directory is read inline if the page is cached, before the write index is searched, and once for both attempts | Not measured alone |
| Parse the query once; one timer per remote read | Not built. They were about 2% and 1% of the profile |

A lookup in all streams and a prefix lookup are unchanged. An index of prefixes in the directory would help only ids that correlate with time, and was not built.

## Overload

One node on one core got 1.5 times the aggregations that it could answer, open-loop. Latency of the answered ones in ms, three alternating runs each:

| Version | p50 | p99 |
|---|---|---|
| Refuse at 256 waiting tasks and 500 ms | 784-868 | 4,562-5,428 |
| At 64 and 100 ms once the queue has not emptied for 1 s | 220-283 | 3,959-4,560 |
| Also refuse a preempted search if 64 wait in the second level | 227-243 | 3,353-4,842 |
| Also start preempted searches before those that move down later | 204-271 | 326-411 |

The third row was a wrong guess: the second level's queue was short, and starved, because each search that moved down took its slot or its thread. Its limit stays as a bound for searches of 5 to 250 ms, which these runs did not send.
Throughput was equal in all rows. The lower limit has a price: a cold JVM near saturation now answers 429 where it used to queue for 2 s.

A follower on one core kept its p99 staleness at 0.3-0.9 s while searches saturated it, before and after these changes.

## Fresh searches in two faults

| Fault | Cause | Result |
|---|---|---|
| The disk of a Raft leader hangs | It stepped down without a successor. The cluster had no leader for 1.6 s in one run and 6.8 s in another, after 3 s without commits | It now names one: 0.14 and 0.38 s, and no failed search in two runs. A third, on cold and saturated JVMs whose writes stalled for 24 s, took 2.2 s and failed 212 |
| A home zone is cut off | The program cuts it from each follower first, and from its own region 3-6 s later. Until then home sees no fault | Cut from all at once, no search fails (one run). **The staged cut still fails 61-108 in east.** It needs a faster verdict on a link between regions, or a relay for the catalog and the logs |
