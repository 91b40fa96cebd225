# Where the time goes at full size

## The question

On one machine the main job keeps its latency limits. On 200 home machines with short histories and no TLS, 0.3.0 acknowledged in 154-165 ms
at p99, against a limit of 100, while 164 machines were idle. One machine cannot show why: it has neither 200 coordinators that each see one
bulk a second, nor machines of different speeds, nor a cluster state that 320 nodes copy.

1. With 200 + 60 + 60 nodes, TLS and 168 generations, which stage of a bulk and of a search takes the time, on which machines, and why there?
2. What breaks first at twice the load?
3. What does a region failover cost with 67,000 shards, at full load?

## Method

`benchmarks/fleet` on 340 virtual machines: 200 + 60 + 60 data nodes of 2 cores with 4 GiB heaps, three dedicated controllers of 4 cores and one MinIO per region,
and four drivers with 100 streams and 75,000 events/s each. Regions were 80, 140 and 70 ms apart. TLS and authentication were on. Everything is one run.

These machines are a hard case. Their traffic passes through tunnels on their own cores, so a saturated node gets 1.3 of its 2 cores. A fixed loop took 0.5 to 1.5 times
its median duration on them. The host took 2% of the median machine's time, 13% at p90, and over 15% on 18 of 200. A UDP round trip between two idle ones took 2.3 ms at p50 and 16 ms at p99.

The history had 168 generations of 400 streams, 67,200 shards, but only 200 events per shard. Because it was created within minutes, it lay on the 36 nodes of each region that
took writes, up to 7,000 copies on each; a real week spreads over all nodes.

**The limit** of a request is calculated from the measured round trips between idle machines, resampled. A bulk needs one to the client, 1 ms of parsing, and the slowest of 12 primaries, each of
which needs one to the coordinator, the faster of two to its backups, and 0.5 ms of fsync. A search needs two and 0.1 ms. Staleness needs the way to the farther follower and its polling interval. The limit of CPU time is the sum of each stage's floor: 30 us per event.

## First run: a5f08c15

One driver searched its 168 generations. The other three ended when one node was silent for 5 s during `_forcemerge`, and were replaced by drivers with 300 new streams of one older generation.
**No answer was wrong,** in 6.5 million searches and the counts of 78 million events. 26,000 events and 255 searches got 429. Every latency limit was missed.

| | Limit of the hardware | Measured in the 45 calmest seconds | Whole run, per driver | Requirement |
|---|---|---|---|---|
| Acknowledgement, p50 / p99, ms | 14 / 48 | 43 / 79-479 in each 5 s | 56-63 / 7,100-8,200 | p99 100 |
| Search, p50 / p99, ms | 5 / 24 | 5 / 156, on the nodes | 12-739 / 3,200-14,500 | p99 50 |
| Staleness, p99, s | 0.17 | 0.6-3.1 | 12-24 | 1 |
| CPU per event, us | 30 | 294 | 485 during the rollover and sealing | |

| Phase | Half of the machines, s | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Start until HTTP listens, 329 nodes | 18.5 | 20.9 | 21.5 | All wait for the controllers, which first touch their heaps |
| Create and seal 67,200 shards, 36 primaries | 669 | 744 | 814 | A slower machine: it lost 19% to its host, and had the most shards |
| Their backups have the sealed files, 72 nodes | 703 | 773 | 969 | Waiting for that primary. MinIO, at about 250 objects a second, set the pace of the others |
| 400 rollovers under load, per driver | | | 1.2-2.0 | |

Where the machines' time went in the calm 45 s, in percent of their cores. *Queued* is the time that threads waited for a core, so it can overlap the others.

| Machines | Count | Computing: p50, p90, max | Sending (tunnels, kernel) | Disk | Stolen | Idle | Queued |
|---|---|---|---|---|---|---|---|
| Home primaries | 13 | 34, 46, 50 | 20 | 3 | 5 | 35 | 61 |
| Home backups | 22 | 15, 18, 21 | 14 | 5 | 7 | 61 | 9 |
| Other home nodes | 165 | 3, 6, 18 | 6 | 0 | 4 | 89 | 2 |
| Follower nodes with copies | 72 | 29, 48, 56 | 16 | 0 | 6 | 45 | 47 |
| Other follower nodes | 48 | 9, 15, 23 | 12 | 0 | 8 | 71 | 6 |

| Stage of a bulk, ms | p50 | p99 |
|---|---|---|
| Receive; parse and route; render | 1.6; 2.8; 0.7 | 18; 20; 5 |
| On one primary: queue; validate; commit on a majority, of which fsync | 0.1; 0.5; 3.5, 1.1 | 37; 8; 34, 15 |
| The round trip to one primary | 9.4 | 140 |
| **The slowest of 12 such round trips** | **33** | **837** |

The slowest primary lost 20% of its time to its host, and committed in 140 ms at p99, where the median one took 12. CPU per event went to searches (the pools `transport`, `http` and `search`
of the followers, 126 us), the write path at home (59), replication and indexing on the followers (30), the control plane and timers of mostly idle nodes (27), compilation (17), and the stores (9).

So the fleet mostly **waited**, for a few machines that were **busy**. Three events made the whole run far worse than its calm part:

| Event | Effect | Cause |
|---|---|---|
| A follower's three nodes with the hottest streams had no idle CPU | Search p99 of 3-15 s for minutes, and 30 s of staleness | Searches go only to a shard's three voters, while 24 nodes were idle. They queued up to 4,096 reads, and searches starved the indexing |
| One of those nodes answered only some probes | Bulks stalled for 9 s, and got 429 | Home counted 98 of its own nodes as having a failed link, and held 21,000 elections, nearly all for old generations |
| Home was cut off afterwards, almost without load | East acknowledged after 20 s, and from 4-14 s later refused most writes **for over 200 s**, until the run ended | [State distribution](state-distribution.md) collapsed under the role changes of 69,000 shards |

The last breaks the promise of a takeover within a minute. Tests with one node per region could not show it. The second question, twice the load, was not asked, since the single load was too much.

What went wrong in the method: the run cost 428 core-hours, and half of that was the preload, during which 230 machines were idle. Test a failover with history on fewer machines.
A driver with a 20 GiB heap took 70 s to touch it; 8 GiB is enough.

## Second run: aceaef4a

The question: do frozen generations, bounded deltas, handovers from slow nodes, search replicas for hot shards, ZGC and thread priorities hold at this size, and what breaks next?

The machines were noisier than in the first run: the host took 6% of the median machine's time, 26% at p90, and over 15% on 48 of 200. The idle round trip was 3.1 ms at p50 and 25 ms at p99.
The stores had 8 cores and the drivers 4. **All four drivers searched 168 generations,** where one had in the first run. The two runs therefore compare neither machines nor workloads, and show no gain or loss of latency.

**No answer was wrong,** in 6.3 million searches and the final counts. The failover now works. The latency limits were missed by more than before, and the followers could not serve the searches.

| | Limit of the hardware | First measured minute, before the rollover | Whole run, per driver | Requirement |
|---|---|---|---|---|
| Acknowledgement, p50 / p99, ms | 22 / 74 | 143 / 1,750, on the nodes | 1,100-4,800 / 20,000-23,000 | p99 100 |
| Searches answered per second | | 19,600 | 14,400 together. 154,000 searches and 198,000 events failed | 25,000 |
| Search, p50 / p99, ms | 7 / 39 | 42 / 4,000, on the nodes | Unbounded: the drivers queued | p99 50 |
| Staleness, p99, s | 0.17 | 8-45 | 18-43 | 1 |
| CPU per event, us | 30 | 428 | 717 after the rollover | |
| Home cut off, with 79,700 shards and only a write probe: until east acknowledges, s | 15, the lease | | 19-20, and it stayed writable | 20 |
| From the end of that partition until reads are complete, s | | | Under 8 | 20 |

| Phase | Half of the machines, s | 90% | Last | Why the last was last |
|---|---|---|---|---|
| Start until HTTP listens, 329 nodes | 20.8 | 23.6 | 33.9 | A slower machine |
| Create and seal 67,200 shards, 52 primaries | 692 | 796 | 838 | Not traced |
| The other copies have the sealed files, 116 nodes | 711 | 900 | 966 | Waiting for the primaries |
| 400 rollovers under load, per driver | | | 1.0-4.1 | |

| Machines, in that minute | Count | Computing: p50, p90, max | Sending | Disk | Stolen | Idle | Queued |
|---|---|---|---|---|---|---|---|
| Home primaries | 12 | 35, 50, 52 | 19 | 3 | 11 | 29 | 87 |
| Home backups | 24 | 12, 14, 14 | 13 | 6 | 12 | 59 | 9 |
| Other home nodes | 164 | 3, 5, 9 | 6 | 0 | 10 | 83 | 2 |
| Follower nodes with written copies | 78 | 46, 58, 67 | 19 | 0 | 10 | 24 | 179 |
| Other follower nodes | 42 | 30, 40, 53 | 17 | 0 | 17 | 36 | 89 |

The followers were **busy**, nearly all of them this time. Home still **waited** for its slowest primaries.

### What stands in the way, worst first

1. **A search of a stream costs time for each generation.** Searches took 230 of the 428 us, which is 3.5 ms each. In 23,000 samples of the search path on 13 busy nodes, executing the search was 22%. Choosing a copy per shard
   (`CopySelector.selectNode`) was 21%, opening each shard (`LocalReader.openShard`) 23%, and asking the term directory about it (`DeferredShards`) 10%. The shortcuts for sets of idle shards evidently did not apply. That handovers,
   hedges, unavailable copies and different voters within a stream disable them is read from the code, and not measured. On one node, which has none of these, such a lookup takes 0.8 ms.
2. **The relief of overloaded groups ran away.** After the rollover, at an unchanged 25,000 events/s per group, each group went from one replica set to seven or eight within two minutes, in three further rollovers. The tails that triggered it came from stolen time,
   sealing and compilation. Each split made cold JVMs primaries and multiplied the shards of each search, so bulks rose to 20 s and three drivers got under 700 searches a second each. 400 new streams then began with seven or eight shards each, and got 11,300 searches a second.
3. **Idle nodes used up the limit on impairments.** A third of each region counted as losing CPU time from its first minute. The primaries that lost 36%, 29% and 22% therefore kept their roles. They committed in 91 to 791 ms at p99, and the median one in 33.
4. **Each bulk waits for 12 primaries.** On these machines that alone allows no p99 under 48 to 74 ms. A primary's threads were queued for 87% of the time with only 35% of the cores in use, since the tunnels and the host take another 30%.
5. **Small fixed costs of 200 mostly idle nodes:** ZGC's director took 6.7 us per event, and the load sampler 5.1. Together they exceed what stopping the search timer had saved.

5e58f449 bounds the relief of item 2, and reserves impairments for the primaries of item 3. Neither fix has run at this size.

Also seen: `_forcemerge` of frozen generations reported failed shards on three of four drivers (`takes no writes in term 1`, `term 2 is no longer current`), and succeeded when repeated. The home region changed its Raft leader once during the preload, for an unknown reason.
Twice the load, and a failover under load, have still not been run. The run cost 453 core-hours, of which the preload was 200 again: build the history on few machines first, or keep it.

## Third run: 491ce7ab, on 60 + 60 + 60 nodes

The questions: does a search still cost time for each generation, what do power loss in a zone and a region failover cost under the whole load, and what do 60 machines show that can be fixed before 200 are used?

A trial on 60 home and 24 follower nodes, with 2,000 searches/s and a short history, came first. It acknowledged in 62 ms at p50 and 2 s at p99, and 150 to 1,300 ms in single intervals of 5 s.
The stalls followed a rollover onto JVMs that had never been primaries, and sealing on the write primaries. The [warm-up of the write path](cold-primaries.md), [group commit](group-commit.md) and sealing on a backup, came from it.

For the run itself the history was built by an earlier commit, and all 189 nodes were then restarted on 491ce7ab. The regions were writable after 47 s and green after 80 s.
So the JVMs were cold, and the old generations lacked the time ranges by which a search skips them. The stores kept their objects in memory. The hosts took about 17% of the machines' time.

**No answer was wrong in 5.8 million searches, and no acknowledged write was lost,** through a power loss in one zone of home and a partition of home with 300 s of writes that had not left it. 1.7 million events and 396,000 searches failed.
**Every latency limit was missed, by more than before.**

| | Measured | Requirement |
|---|---|---|
| Searches answered per second and follower | About 5,000 | 12,500 |
| Acknowledgement at home, s | 2-10 | p99 0.1 |
| Staleness | On 8 of 60 nodes it grew by 1 s per second, for five minutes | p99 1 s |
| 400 rollovers, per driver, s | 3.7-5.2 | 2 |
| Power loss in a zone | No write for about 10 s, and 25 s of backlog | |
| Home cut off, until east acknowledges, s | 20-25. It then took at most 150,000 events/s, beside the searches | 20, and the whole load |
| After the partition | East acknowledged nothing in the last 25 s of the load. The cause was not traced. Reads were complete 80 s after the load ended, at the latest | Complete in 20 s |

| Machines | Count | Computing: p50, p90, max | Sending | Disk | Stolen | Idle | Queued |
|---|---|---|---|---|---|---|---|
| Home primaries | 12 | 43, 58, 58 | 21 | 1 | 10 | 24 | 158 |
| Other home nodes | 48 | 10, 17, 23 | 10 | 1 | 17 | 63 | 9 |
| East primaries, after the failover | 23 | 63, 68, 70 | 20 | 0 | 12 | 7 | 507 |
| Other east nodes, then | 37 | 46, 66, 70 | 16 | 0 | 18 | 21 | 311 |

What it showed:

1. **Overload fed itself.** One attempt of a search sent 5.6 requests to other nodes. Of those, 1.05 were hedges and 0.5 were second tries after a refusal, so the load rose when it was already too high. 0.95 reads per attempt began on an I/O thread, and began again on a search thread.
2. **The caches that make a search independent of the number of generations missed.** With 400 streams the cluster state changes every few milliseconds. Rebuilding a stream's shard list took 7% of all CPU time, and decoding frozen entries 11%.
3. **Searches delayed following.** Both used one I/O thread. When it was seconds behind, connections timed out and repeated their TLS handshakes without end. Searches now have their own I/O threads.
4. **Four of twelve primaries had no idle CPU while 44 nodes were idle.** The bounded relief did not start.
5. **A health check cost 2 to 4 s of an I/O thread** with 160,000 copies. The drivers polled it after each generation, so the preload took 19 minutes. It now runs on another thread, and still takes time for each shard.

The run cost 294 core-hours.

## Fourth run: 43ebf3df, on the same layout

The question: with [budgeted hedges and incremental shard lists](shard-positions.md), separate I/O threads for searches, group commit and an unblocked relief, do 60 + 60 + 60 nodes take the load?

**The workload was lighter than planned.** `_forcemerge` reported failed shards twice in a row on three drivers, which ends them. They were replaced by drivers with 8 generations. So a quarter of the searches went to 168 generations,
while the clusters held about 62,000 shards. The JVMs had not been restarted, and the hosts took less time. The run therefore does not isolate the gain of the changes.

**No answer was wrong in 9.4 million searches, and every region counted the acknowledged events** after a power loss in one zone and a failover. 592,000 events and 936,000 searches failed; the logged ones got 429. **The latency limits were missed.**

| Two minutes before the faults, with a rollover and sealing | Limit of the hardware | Measured | Requirement |
|---|---|---|---|
| Events per second | | 300,000 | 300,000 |
| Searches answered per second | | 22,000. The 168 generations got 5,800 of 6,250 | 25,000 |
| Acknowledgement, p50 on the nodes; p99 of 5 s, median and range, ms | 22; 74, as in the second run | 45; 190, 78-1,400 | p99 100 |
| Search, likewise, ms | 7; 39 | 15; 1,500, 900-27,000 with the drivers' queues | p99 50 |
| Staleness, p99 of 5 s, s | 0.17 | 8, 1.6-34 | 1 |
| 100 rollovers of one driver, s | | 0.4-0.9 | 2 for 400 |
| CPU per event at home, and in east, us | 30 for three regions | 84, 152 | |

While only the driver with 168 generations ran, at a quarter of the load, p99 was 78-231 ms to acknowledge, 55-74 ms to search, and under 1 s of staleness.

| Per attempt of a search | Third run | Fourth run |
|---|---|---|
| Remote requests | 5.6 | 1.8 |
| Hedges, and second tries | 1.05, 0.5 | 0.05, 0.004 |
| Restarts on a search thread | 0.95 | 0.02 |
| Shards checked, and opened | 64, 9.3 | 5.9, 5.6 |

| Machines | Count | Computing: p50, p90, max | Sending | Disk | Stolen | Idle | Queued |
|---|---|---|---|---|---|---|---|
| Home primaries | 20 | 29, 47, 49 | 17 | 3 | 5 | 42 | 47 |
| Other home nodes | 40 | 13, 20, 25 | 12 | 4 | 11 | 62 | 8 |
| East nodes with written copies | 46 | 41, 55, 60 | 19 | 0 | 8 | 30 | 148 |
| Other east nodes | 14 | 15, 25, 48 | 14 | 0 | 19 | 48 | 34 |

| Fault, at the whole load | Result | Requirement |
|---|---|---|
| Power loss in a zone, and its restart 20 s later | Writes slowed for 10 s and caught up in 20 s. About 55 s after the loss they fell to half the rate, until the next fault; not traced | Nothing lost |
| Home cut off | East led after 18 s, and acknowledged after 20-25 s. It reached 170,000-260,000 events/s after 55 s | The whole load in 20 s |
| Home back after 80 s | Reads were complete after 30 s. One driver's writes fell to 3-55% of their rate until the load ended, 48 s later | |

### What stands in the way, worst first

1. **A few follower nodes are saturated while others are idle.** Five of 60 had under 8% idle time, and six had 60% or more and almost no shard to search. Those five spent 0.45-0.6 cores on searches and lost 12-16% to their hosts.
   That they set the p99 and the staleness is likely; neither was broken down by node. Why search replicas and primary selection did not move their load was not traced. Searches took half of the region's process time, about 1.9 ms each.
2. **A search opens 5.6 shards.** Each rollover and each split of a stream adds unfrozen shards that no term directory covers yet. This is read from the counters, and not traced.
3. **A promoted follower has no CPU time for the writes.** Home needs 84 us per event, or 25 cores, and east had about 41 idle, mostly on nodes that were not primaries. Searches do not yield enough to writes.
4. **Each bulk waits for 12 primaries:** 14 ms for one at p50, and 29 for the slowest. On these hosts no p99 under about 74 ms is possible.
5. **A node can be silent for 5 s during a `_forcemerge` of thousands of copies.** One that was examined had half of its CPU time idle, and no long collection. A blocked I/O thread is suspected.

The preload took ten minutes. The run cost 188 core-hours.

Traced afterwards: item 5 was [a missing ping](transport.md#the-node-that-was-not-silent), and writes halved after the power loss because [restarted nodes took primaries](cold-primaries.md#a-restarted-node).
About two minutes of the preload were waits for one or two followers' nodes, so the driver now waits for followers only in its last round of sealing. Six equal local nodes gained nothing from that (124 s before, 130 after, one run each).
Their profile had no cheap target: compiling took 38% of a node's CPU time, and the virtual threads, mostly in the S3 client, 17%.

## Fifth run: 200 + 60 + 60 nodes, with followers of 4 cores

The questions: with the [fixes of the transport](transport.md), [shed reads](shedding-reads.md) and followers of the size that the manual recommends, does the brief's load stay inside the latency limits on 200 home nodes?
Does a promoted follower then take all writes? And what do 400 new streams, and twice the load, do?

It ran once, on f0ed6681, with TLS and 168 generations in each of 400 streams. Home nodes had 2 cores, as before. The followers' cores were doubled, so **the run does not show what the changes gained by themselves.**
It included the [lower thresholds for search replicas](shedding-reads.md#search-replicas), which were reverted afterwards. Two of the 336 machines' samples were not collected.

**No answer was wrong and no search failed, in 14.7 million. Every region counted the acknowledged events** after a power loss in a zone and a failover. Of 190 million events 573,000 failed, over the warm-up and the faults; the first ones got 429.
For the first time the whole load was taken with the whole history. **The limit for acknowledgements was missed, and the others were met only in most intervals.**

| Five minutes with a rollover and sealing | Measured | Requirement |
|---|---|---|
| Events and searches per second | 300,000 and 25,000 | The same |
| Acknowledgement on the nodes, p50 and p99, ms | 41, 1,033 | p99 100 |
| On three drivers: median and worst of the 5 s p99s, ms; intervals inside the limit | 107-119, 3,100; 26-29 of 60 | |
| Search on the nodes, p50 and p99, ms | 3.9, 39 | p99 50 |
| On three drivers, likewise | 38-40, 89-327; 53-55 of 60 | |
| The fourth driver, whose own sends were 21 ms late at p99: medians of acknowledgement and search, ms | 327, 139 | |
| Staleness on all drivers, likewise | 586-609, 5,500; 48-50 of 60 | p99 1,000 |
| 100 rollovers of each driver, all four at once, s | 0.53-0.67 | 2 for 400 |
| CPU per event in home, east and west, us | 117, 133, 126 | |
| Bytes per event between zones, between regions, and to and from the stores | 218, 45, 654 | |

| Machines | Count | Computing: p50, p90, max | Sending | Stolen | Idle | Queued |
|---|---|---|---|---|---|---|
| Home primaries | 15 | 38, 41, 44 | 17 | 4 | 45 | 43 |
| Other home nodes | 181 | 5, 12, 28 | 8 | 5 | 83 | 2 |
| Follower nodes with written copies | 90 | 18, 23, 28 | 9 | 5 | 67 | 4 |
| Drivers, of 8 cores | 4 | 17, 19, 19 | 13 | 18 | 51 | 6 |

| Fault, at the whole load | Result | Requirement |
|---|---|---|
| Power loss in a zone of home, and its restart 17 s later | Writes fell to 16-34% for 10 s, and had caught up after 25 s. At 45 s they stalled again for 10 s, and bulks took up to 15 s | Nothing lost |
| Home cut off | East acknowledged after 15-20 s. It took twice the rate until the backlog was gone, 40 s after the cut. Searches had p99s of 1-1.5 s for 15 s | The whole load within 20 s |
| 50 to 80 s after the cut | Medians of the 5 s p99s: acknowledgement 132-186 ms, search 62-93 ms | 100 and 50 |
| Home back after 80 s | Reads were complete within 15 s, and writes kept their rate | Nothing lost |

**Twice the load** ran afterwards, with home as the leader again, but only for 45 s and into 400 new streams without history, beside the old ones. Eight drivers rose to their rate within 20 s.
The regions took 599,000 events/s and 50,000 searches/s, and no answer was wrong in 3.75 million. 34,700 events failed, and the logged ones got 429. The p99s were 1.3-1.4 s to acknowledge, 47-65 ms to search and 0.9-2.5 s of staleness.
One stall of about 15 s set them. In the last 5 s of four drivers they were 85-343 ms, 33-83 ms and 0.6-1.2 s.

### What stands in the way, worst first

1. **Writes stalled for 25 s, a minute after the rollover,** with p99s up to 3.1 s. That is when sealing began. It sets the p99 of the five minutes. The samples were not broken down for that period, so sealing is only the suspect.
2. **Each bulk waits for 12 primaries of 2 cores.** One answered in 12 ms at p50 and 140 at p99, and the slowest in 25 and 997. Their threads were queued for 43% of the time while 181 nodes idled. A lower `target_shard_write_rate` was not tried.
3. **A zone's return stalls writes for 10 s,** although restarted nodes now get no optional handover for a minute. Not traced.
4. **The followers are now oversized:** their busiest node computed for 28% of the time. Nodes of 2 cores would have had 56%, besides the tunnels and the host.
5. **Virtual threads at home took 29 us per event,** a quarter of that region's time, against 1.5 on a follower. What they run was not profiled.

The run cost 750 core-hours, and about 260 of them were wasted. Two machines lost their network links near the end of the first preload. Home stayed yellow, and all four drivers gave up after waiting five minutes for green.
The streams were purged, which took under 35 s for 60,000 shards, the machines were replaced, and the preload was repeated. A driver that waits for shards instead of green health, or that resumes a preload, would have saved that.

## Sixth run

The questions, which one machine has left open:

1. Why did writes stall for 25 s when sealing began? It did not repeat on one machine, and may have come from a test network of more than 256 machines.
2. With the work per idle copy removed, do 200 home nodes keep the latency limits through a rollover, sealing and a zone's return?
3. Does a lower `target_shard_write_rate` shorten the tail, and what breaks first above twice the load?

### The trial: 3bf786fd on 39 + 9 + 9 nodes

It had the same 12 primaries of 2 cores, 24 generations and 16,000 searches/s. **The stall at sealing repeated on 67 machines,** so the size of the test network was not its cause. `intervals.py` traced every interval above 200 ms to one of two causes:

| Cause | Worst 5 s p99, ms | What the slowest primary showed |
|---|---|---|
| A handover for `CPU_STEAL` | 4,043, and 64,000 events got 429 | Requests [queued for validation](bugs/fleet-7-starved-validation-queues-writes.md) for 1 to 3 s. The two workers were always runnable and got 0.22 cores, as much as the merges |
| Sealing, 90 s after the rollover | 539 | Write primaries [sealed](sealing-on-backups.md), and sent 21-25 MB/s through a tunnel on their own cores |

The first guess for that queue was a lock held by a thread of idle priority; the scheduler's counters refuted it. In a second run without a handover, the same rollover and sealing stayed under 212 ms.
Raising the write path's priority by hand on half of the primaries gave them a queue p99 of 8-12 ms, and one 47, against 7-30 on the others.

### Method

252 machines: 200 home nodes of 2 cores and 4 GiB heaps, 18 nodes of 8 cores and 16 GiB heaps in each follower, three dedicated controllers and one MinIO per region, and four drivers of 8 cores.
Nodes used TLS and an ahead-of-time cache. The history was 168 generations of 200 events in each of 400 streams, and `seal_delay` was 1m. Every phase is one run, on the same machines.

**These machines were quieter than the fifth run's,** so the two runs do not isolate a gain. The host took 1.1% of the median home machine's time, 3.9% at p90, and over 15% on two. A fixed Python loop took 16 to 34 ms, and 23 on the median one.
Two follower nodes lost 30% and 46%. The idle round trip was 2.6 ms at p50 and 11.5 at p99, from which the limits below are calculated as before.

**No answer was wrong in 47 million searches, and after each phase every region counted the acknowledged events.**

### Five minutes with a rollover and sealing

The second column ran after the fixes of fleet-2 to -5 and -8, on the same history. **It had two sets per group,** which was not intended: a new controller without samples took the rates that the write indices had inherited from the run at four times the load.
So it differs in the code, in the layout, and in JVMs that were three minutes old. Ranges are over the drivers. No request failed in either.

| | Limit of the hardware | 21b39bf5, 12 sets | 69f59c02, about 24 sets | Requirement | Fifth run |
|---|---|---|---|---|---|
| Acknowledgement, p50 / p99, ms | 12 / 38 | 34-41 / 92-98, and 160 on a driver that sent late | 29-30 / 94-101 | p99 100 | 41 / 1,033 on the nodes |
| Median and worst of its 5 s p99s | | 81-97, 498 | 60-64, 1,167 | Worst 500 | 107-327, 3,100 |
| Search, p50 / p99, ms | 5 / 19 | 6-8 / 59-61, and 93 on that driver | 8-9 / 55-57 | p99 50 | |
| Search on the nodes, p99 | | 45 | 45 | | 39 |
| Staleness, p99, ms | 170 | 1,571-1,583 | 857-900 | 1,000 | |
| 100 rollovers of each driver, s | | 0.5-0.9 | 1.4-1.6 | 2 | 0.5-0.7 |
| CPU per event in home, east and west, us | 30 in all | 89 + 93 + 90 = 273 | 114 + 123 + 121 = 359 | 282 | 376 |
| Bytes per event between zones, between regions, and to and from the stores | | 208, 41, 679 | | | 218, 45, 654 |

The following tables are of the first column.

| Phase | Half of the machines, s | 90% | Last | Why the last was last |
|---|---|---|---|---|
| From the rollover until a node had done 95% of its sealing, 47 nodes | 134 | 189 | 204 | A follower's node, which seals after the leader. Not traced further |
| Restart of a zone's 66 nodes, until their copies had started | 34 | 40 | 56 | They fetch the state of 67,200 shards at once, and the last held 5,869 copies |

| Machines, % of their cores | Count | Computing: p50, p90, max | Sending | Disk | Stolen | Idle | Queued |
|---|---|---|---|---|---|---|---|
| Home primaries | 12 | 39, 42, 43 | 24 | 3 | 2 | 31 | 57 |
| Other home nodes, with the backups | 188 | 3, 10, 23 | 7 | 1 | 2 | 88 | 1 |
| Follower nodes | 36 | 18, 22, 27 | 9 | 0 | 6 | 66 | 3 |
| Drivers | 4 | 20, 22, 22 | 17 | 0 | 7 | 56 | 4 |

| Stage of a bulk, ms | p50 | p99 |
|---|---|---|
| Receive; parse; route; render | 2.5; 0.8; 2.5; 0.9 | 19; 4; 14; 5 |
| On one primary: queue; validate; commit on a majority, of which fsync | 2.4; 0.5; 3.9, 1.2 | 10; 4; 14, 9 |
| The round trip to one primary | 12 | 44 |
| **The slowest of 12 such round trips** | **22** | **72** |

The fleet still mostly **waits** for the slowest of 12 primaries, but no primary stands out: their commit p99s were at most 19 ms. Searches took 105 of the 273 us, the write path at home 43, flushes, merges, sealing and term directories 40,
replication and indexing on the followers 21, and the control plane 15. The virtual threads at home took 1.7 us, where the fifth run had 29.

Every interval above 200 ms on three drivers:

| Run | Intervals | Worst 5 s p99, ms | The slowest primary |
|---|---|---|---|
| 12 sets | 2 | 498 | It had no idle time, and sealed, flushed and uploaded during a major collection of 11.7 s |
| 24 sets | 4 | 1,167 | It had just taken over from a node with 17 to 23% steal: [fleet-10](bugs/fleet-10-new-primary-queues-writes.md) |
| 24 sets | 1 | 233 | The rollover. It built time ranges and compiled |

### Faults, at the whole load

| Fault | 21b39bf5 | 69f59c02, about 24 sets | Requirement |
|---|---|---|---|
| Power loss in a zone: slowest bulk, s | 4.8, and as much again when the catch-up [split six groups](bugs/fleet-5-catch-up-splits-groups.md) | 3.9. It was over after 10 s | |
| Its restart 17 s later: slowest bulk, s | 6.5 on [starting coordinators](bugs/fleet-4-starting-node-passes-health-check.md), and 6.1 when a [set scattered](bugs/fleet-3-set-scatters-over-a-dead-zone.md) | 0.8 | 2 |
| Failed events | About 100 bulks, all at the power loss | 107 bulks, all at the power loss | Only in the fault |
| Home cut off for 70 s | East acknowledged after 18 s, and had cleared the backlog after 30 s. Its 5 s p99s were then 38-57 ms to acknowledge and 22-38 to search | Not run | 60 |
| Home back | Reads were complete within 15 s. The switchover to home took 2 s, without load | Not run | |

No search failed.

### More load, on 21b39bf5

| Load | Result |
|---|---|
| 600,000 events/s and 50,000 searches/s, reached in 30 s from 18 sets, for 210 s | **209,000 of 135 million events failed,** in the first 35 s at that rate, and bulks took up to 9 s: [fleet-6](bugs/fleet-6-relief-comes-after-saturation.md). Then none failed for 170 s, and most 5 s p99s were 100-180 ms |
| Its searches | They saturated the followers. The p99 rose from 0.15 to 3.9 s, and 3,400 of 11 million got 429: [fleet-9](bugs/fleet-9-split-generations-saturate-followers.md) |
| 1,200,000 events/s and 8,000 searches/s, reached in 35 s from 47 sets, for 36 s | Nothing failed up to that rate. Then 13,000 of 64 million events got 429, and bulks took up to 2.4 s. In the last 10 s three drivers had 5 s p99s of 79-132 ms. No node ended |

What breaks first is the change of the layout, and then the followers' CPU. The load was raised no further, because the stores' and followers' disks were two thirds full.

### The target rate

| | 12 sets | About 24 sets | 47 sets |
|---|---|---|---|
| Events/s per primary, and its computing in % | 25,000, 39 | 12,500, 23 | 6,400, 18 |
| Median of the 5 s p99s of acknowledgements, ms | 81-87 | 60-64 | 60-64 |
| Intervals above 500 ms, all after a handover | 0 of 60 | 3 or 4 of 60 | 2 of 34 |
| CPU per event at home, us | 89 | 114 | 127 |
| Searches' threads on the followers, us per event | 105 | 159 | Not comparable |
| Shards per week, calculated | 67,000 | 134,000 | 263,000 |

The last column had a target of 15,000, but kept the sets of the doubled load and its 350 million events. Drivers that sent late are left out. The columns are single runs that differ in more than the layout.

**The default stays 30,000.** Half of it lowers the typical p99 by a quarter and leaves room for a doubled load, but the p99 of five minutes was the same: with twice the primaries, more of them lose time to their host and hand over.
It also costs a third more CPU time, and twice the shards, which no run has held. [Sizing](../docs/sizing.md#shards-and-rollover) says when to lower it.

### What stands in the way, worst first

1. **A new primary queues writes for 0.5 to 4 s,** after a handover, a failover or a split: [fleet-10](bugs/fleet-10-new-primary-queues-writes.md). It set all intervals above 500 ms, and the failures at twice the load.
2. **Search p99 is 55-61 ms at the drivers.** In 180 s of the first column, one node with 45% steal coordinated 53% of the searches above 50 ms, and the median node had 0.02% above it. The drivers send every node an equal share, and no check tells a load balancer to avoid a slow one.
3. **Searches of large, split generations cost three times as much:** fleet-9. The history of these runs has 200 events per shard, so the CPU figures above are a lower bound for a real week.
4. **Staleness exceeded 1 s in 9 or 10 of 60 intervals,** by up to 2 s. Several followed a handover of write shards in one of the regions; they were not traced.
5. **CPU per event is nine times the floor.** The profiles of primaries and followers are flat; see [inline turns](inline-turns.md) and [the first searches after a seal](first-searches-after-a-seal.md).

The trial cost 73 core-hours and the run 812. Starting the machines took 75 of those, and the preload 200. It was interrupted twice and resumed from `--state-file`. Restarting all three regions at once made east the leader,
and the restart took four minutes in all; start the followers' controllers last. A driver needs 40 s to touch its heap, so phases that share a rate belong in one run.
