# Placement groups

## Problem

Every stream had its own primary, so a bulk of 1,000 events over 400 streams contacted about 139 of 200 nodes. That was some 870 messages and 330 fsyncs (calculated), and a node took 35% of the
events that it took in a cluster of 12 (measured). On six nodes, the same pattern of requests cost 161-183 us of CPU per event, and 45 us with 12 requests per 1,000 events. The number of requests
mattered, and the number of records hardly did.

## Options

All figures of this table are calculated for 200 nodes and 300,000 events/s.

| Option | Primaries per bulk | Outcome |
|---|---|---|
| Smaller copysets | 139 | Saves 7% of the append frames |
| Coordinators wait 10 ms to combine requests | 137 | A coordinator sees 1.5 bulks a second, so there is nothing to combine |
| A shard of every stream in each zone | 58 | Still grows with the cluster, and triples the shards |
| A shard of every stream on each coordinator's nodes | 1 | 26,400 write shards |
| A local log that is distributed later | 1 | Acknowledges before the shard's majority has the event |
| Streams share physical shards | 12 | Loses following and deletion by index |
| Only cold streams are packed | 13 | 112 at ten times the rate |
| Twelve groups whose streams share replica sets | 12 | Chosen. Six groups would need twice the shards |

## Nothing stores a replica set

A table of sets in the cluster state would have to be kept equal to the placement through every election, repair and drain. Instead a set is wherever the group's newest write index is, and an index
records only its group. Followers mirror that number and apply the same rule. A controller of the first release ignores it, so no feature level is involved.

Streams roll over at different times, so a set that moves would have two primaries for up to an hour, and for good where a stream has no policy. Moving one group at a time is too slow, because all fill
their nodes in the same hour. Replacing only the backups and handing over afterwards keeps one primary, but leaves the copysets and needs a handover per move. The rest of the group therefore rolls over
at once. That added under 1% of generations in a week.

## Results

The real controller on synthetic measurements: 400 streams with Zipf rates, 300,000 events/s, 168 hourly rollovers; before / after. Primaries are counted for a bulk that has every stream.

| Nodes | Primaries per bulk | Fullest node / mean | Nodes of a zone per search | Events/s of the busiest node |
|---|---|---|---|---|
| 24 | 24 / 12 | 1.15 / 1.16 | 1.9 / 1.9 | 43,000 / 70,000 |
| 60 | 56 / 12 | 1.28 / 1.11 | 2.2 / 2.5 | 19,000 / 48,000 |
| 200 | 155 / 12 | 2.03 / 1.12 | 2.2 / 6.2 | 9,000 / 46,000 |
| Follower of 60 | | 1.37 / 1.11 | 2.1 / 2.4 | 21,000 / 48,000 |
| Follower of 60 that joins after the week | | 1.43 / 1.02 | 2.7 / 3.4 | 22,000 / 51,000 |

The last two columns are the price. Writes concentrate on 39 nodes, and at times a node has two sets because it is emptier than the idle ones.

Whole sets also balance writes less finely than single streams did. With a primary counted twice, the busiest node's multiple of the mean after one rollover rose from 1.05 to 1.20 at 9 nodes
and 250,000 events/s. It rose from 1.18 to 1.28 at 60 nodes and a million, where the follower has 1.58, and from 1.23 to 1.44 at 200 nodes and three million.

One region of 24 processes on one overloaded machine took 5,000 events/s, in three alternating runs before / after (measured). A bulk made 12.0-12.1 requests with groups, and 1,000 events took 689-750 / 522-527
messages. CPU per event was equal, because fixed costs dominate at that rate. The p99 of acknowledgements was 115-220 / 70, 85 and 476 ms, which the machine's load decided.

## What each rule gains

| Rule | Without it | With it |
|---|---|---|
| A node's share is forecast for full retention, instead of being the current mean | 41.3 nodes per search at 200 nodes, and 10.6 at 60 | 6.2 and 2.4, with the same balance after a week |
| A set that its group needs again returns to its nodes, and a move must gain a whole set's load | 11.7 and 9.5 | 6.3 and 3.7 |
| Streams change groups by their rates of six hours, and set counts follow the peak of an hour | 12.7 and 10.3, and once 14 primaries | 11.7 and 9.5 |

The last two rows have staggered rollovers, a daily swing of 50% and noise of 25% on each stream. The first guess for their fan-out was that noise moved streams between groups, and averaging the rates gained
little. Most of the fan-out went with the second row's two rules, which were not measured apart. With that swing most groups have two sets for half of the day, so a week has 106,000 shards instead of 68,000.

Rebalancing by copy count had to go: a group of one hot stream has two shards an hour, and a cold group has forty. After any restart it would have moved terabytes to even out the counts.

## Costs that were checked

| Case | Result |
|---|---|
| The hottest stream's searches | Its write index is on 6 nodes instead of 15. At the reference load that is about 320 searches/s on each of a follower's (calculated). A set with 15,000 searches/s has nodes of its own within two rollovers. Automatic search replicas were not built: a lookup reads all generations, so they would have to copy the stream's whole week |
| A lost replica set | Its group rolls over to one other set in the next lifecycle tick. Nearly every bulk waits for that, as it did for any lost node before |
| Ids from the client | One primary per set: 13 or 14 at this load, and about 110 at ten times the load (calculated) |
| A stream's rate jumps tenfold | Its set takes the whole rate until a window of 30 s has measured it. The group then rolls over to more sets |
| A first start at twice the load | The hottest set takes over 100,000 events/s for one window, and under 60,000 afterwards |

Preferring a primary in the coordinator's zone saves a crossing only in groups with several sets, which hold 15% of the reference events.

## On 45 machines

Three regions of 15 nodes ran the whole load for ten minutes, first at e5a97df and then at a548f1b; [the figures](earlier-measurements.md#the-whole-load) are from one run each. Both are inside the limits,
but the goal of being no worse than the release is missed. The p99 rose by about 2 ms to acknowledge, 4 ms to search and 40 ms until searchable.

Groups can gain little at this size, where a bulk contacts 10 primaries instead of at most 15. The runs differ by every change between the two commits, so the cause is not isolated. What is known:

- Machine CPU per event, tunnels included, went from about 63 to 64 us at home, and from 63 to 73 us in each follower region. Followers now also unpack frames, and all nodes build term directories. Neither was profiled.
- Home nodes were 24-35% busy before and 20-41% afterwards, and follower nodes 23-35% and 32-43%.
- Hosts stole 2-15% of a node's time in the first run and 2-19% in the second. A difference of 2 ms is within that noise.

Each driver wrote its own 100 streams, so a bulk spanned a quarter of the 400. The gain at 200 nodes has not been measured.

## The sets of a small follower

The sixth run's followers had six nodes per zone for up to 47 sets, and [spread each generation over several](bugs/fleet-9-split-generations-saturate-followers.md).
To separate the number of shards from the number of nodes, a coordinator and four data nodes shared four cores, with TLS and data in memory. Eight streams had 1.2 million events in four generations, and took 6,000 events/s and 500 searches/s.
The layouts alternated in the same JVMs. The figures are the CPU time of all nodes' HTTP and search threads, per search, and include the HTTP side of the writes.

| Shards per generation | Nodes that hold them | us |
|---|---|---|
| 1 | 1 | 831, 703, 696 |
| 4 | 1 | 940, 803, 847 |
| 4 | 4 | 1,719, 1,763, 1,862 |

So a further node costs about eight times as much as a further shard. A follower now puts as many sets of a group on the same nodes as have 60% of a mean node's load. Their primaries still differ where they can.
The group counts with at least half the target rate per set, because the follower's rates precede a burst. An explicit `index.number_of_shards` is spread as before.

These are from the real controller on synthetic measurements, right after the split and, in parentheses, 29 rollovers later. An unsplit follower of 18 nodes has 1.4 and 1.23.

| Follower's nodes, and the rise of the load | Nodes of a zone per search, before | After | Busiest node / mean, before | After |
|---|---|---|---|---|
| 18, twofold | 2.5 (3.1) | 1.4 (1.4) | 2.77 (1.10) | 1.23 (1.23) |
| 18, fourfold at once | 3.9 (4.8) | 2.6 (2.7) | 1.74 (1.09) | 1.20 (1.23) |
| 36, fourfold | 4.2 (6.1) | 4.2 (4.3) | 3.21 (1.10) | 1.09 (1.11) |
| 60, fourfold | 4.2 (5.7) | 4.1 (4.1) | 2.24 (1.39) | 1.35 (1.35) |
| 18, one stream twentyfold | 3.9 (3.9) | 3.8 (3.8) | 1.08 (1.08) | 1.08 (1.26) |

The last two columns improve because a set that the leader has just added counts like its group's first, and no longer as idle. Sharing nodes alone left 2.67 in the second row, and changed nothing in the fourth.
The price of sharing is a coarser balance in the long run, as without a split. A limit of 110% instead of 60% gave 1.5 nodes per search in the second row, but its busiest node had 1.4 times the mean, and 1.7 times on 60 nodes.
A leader does not share, because it splits a group in order to use other nodes.

## The rules

Shard `n` of each stream's write index is on set `n` of its group.

| Write | Primaries that a bulk contacts |
|---|---|
| Events without `_id` | One per group, at any cluster size. It is in the coordinator's zone as often as an even load on the sets allows. A stream's next shard is used after 1,024 events |
| Events with `_id` | One per replica set, because the id decides the shard. The [checks for replays](../docs/exactly-once.md) add a round of requests |

A primary with one core, or with a processor that is over 25% slower than the median on two cores, lowers that rate in proportion.
The count falls only after an hour below half of that rate. A follower maps each of the leader's sets to
one of its own.

A node's *power* is its cores times their measured speed, less twice its steal of the last minutes. From 12 data nodes on, a new set gets the strongest of the emptiest nodes, and its strongest voter is the primary.
A primary hands over to a backup with 1.5 times its power, once in ten minutes at most. A backlog below 60% of the target rate halves a node's power for an hour.

A set moves at a rollover, so no data is copied, and at most once in 50 minutes.

| Cause | Rule |
|---|---|
| Disk | One of its nodes holds 1.1 times its share of its zone's bytes. The share is forecast for the streams' retention, or for seven days if that is shorter |
| Load | It shares a node with other sets while others are less loaded by about one set. A search counts as 25 writes |
| Health | A node is dead, draining, impaired or low on disk. Only that node is replaced, without delay. A node stays through an episode of steal if it usually has under 25% |

A cluster with more than about 40 nodes therefore fills some nodes first, and is even once it holds its retention. This keeps each stream on few nodes,
since a search without a time range reads all of them. From 12 data nodes on, controllers are no write primaries while another voter is healthy.
At high rates, the busiest node takes 1.2 to 1.6 times the mean write load.

Rebalancing moves rolled-over generations first. The write shards of a set move together, and hand their primaries over together. A drain or a repair gives them one replacement node.
