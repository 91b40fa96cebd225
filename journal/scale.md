# Scale on separate machines

[Earlier measurements](earlier-measurements.md) has the results of the first large runs. This entry has the steps and what went wrong.

## From 9 to 329 machines

**9 nodes of 4 cores.** Writes held 200,000 events/s, while searches saturated at 10,000/s. At 60,000 events/s, power was cut
on one home node, one follower node and then all nine: the counts held all 5,617,000 acknowledged events. Losing one follower
node raised p99 search to 1.0 s for one 5 s interval, and to 2.7 s as it rejoined; the goal is 50 ms.

**30 nodes of 2 cores.** Saturated at about 250,000 events/s and 8,000 searches/s. Sampled Convoy processes used 0.8-1.3 cores
while the median machine was 93% busy; tunnelled networking is the likely rest. The hottest stream's four new shards all
landed on the same three of east's nine nodes; placement.md has the fix.

**An oracle error.** The first region failover reported 19,436 wrong answers. The oracle read `staleness_ms` and ignored
`incomplete`, which is how a response says that a dark leader's last writes are missing. With that corrected, the failover at 329
nodes had none in 315,000. A review found the correction too loose, so it now needs `--allow-incomplete`.

**329 nodes.** A bulk of 1,000 events waits for the slowest of more than a hundred primaries, so its median, 69 ms, is a single
node's tail. One sampled node had GC pauses of 12-38 ms and tasks waiting for a core 40% of the time. Fewer, larger nodes should
do better: nine nodes on one machine have a median of 13-15 ms at half the rate. Throughput per node does not scale either:
600,000 events/s is 3,000 per node, against about 21,000 on 12 nodes, although the drivers may have been the limit.

**Paused followers.** Store disks limited the gap to about 100 million operations. The leader's median 5 s p99 acknowledgement
was no higher during either catch-up (about 100 ms) than during the pause (about 120 ms). Follower searches suffered: p99 was
18 s over the run, and 12 of 926,000 failed. All regions ended with exactly 138,000,000 events.

**Twenty search replicas** joined a shard of 13 million events that took 40,000 events/s, on 23 machines with the store capped at
2 Gbit/s. Over the nine-minute run p99 acknowledgement was 55 ms and no answer was wrong, but p99 search was 13 s. The
per-interval figures were not kept, so the ratio to normal is unknown. The suspect here and on paused followers is the same: a
copy serves once it has applied its backlog, but applying defers indexing to the first searches. It should index first.

## Twenty replicas on 12 GB

Indexing first (c53783e) did not cure it. Medians of the 5 s search p99, at 20,000 events/s and 400 searches/s:

| Run | Before | While downloading | As the replicas start | Share of the store's 4 Gbit/s |
|---|---|---|---|---|
| c53783e, replicas of 2 cores and 8 GB, 8 MB read-ahead | 51 ms | 86 ms | 2 s, rising to 79 s | 84% |
| 199c971, 4 cores and 16 GB, 128 kB read-ahead | 41 ms | 48 ms | 217 ms | 95% |

The first run showed five faults. The second changed four of them and the machines at once, so no change's own gain is known.

| Observation | Cause | Change |
|---|---|---|
| Slower searches throughout the download | The placement lists a replica from the start, so a coordinator tried up to seven in turn | A copy that refuses is avoided for 5 s |
| GC pauses of 25-63 ms on downloading nodes | `readNBytes` keeps a chunk in thousands of small arrays | One array of the content length |
| A replica read 19 GB from disk for a 12 GB shard | The first search of a column verifies all of it; read-ahead and a small page cache probably did the rest | A new copy opens its columns before it serves |
| 418 segments, 260 of them under 17 MB | Under a backlog, the smallest merge lies anywhere, and strands short runs between its results | The oldest merge first |
| In the second run, answers 30 s stale for half a minute | A replica served once it reached the end that it had seen when subscribing | It waits until it is within 20,000 operations. Not measured |

The remaining 217 ms falls in that half minute and the seconds before it, when twenty JVMs ran their first searches while they replayed history.

**On one machine, 0.5 GB.** Clients used every node, so a joining node sent all of its searches to its own cold copy at once, and local
reads are not hedged. The rule of 20,000 operations did not prevent that, and at 3,000 events/s it let a copy answer 5.8 s stale. Now a cold
node declines searches, so that other copies answer, and replays each 20 times in the background, 5,000 times in all (83e4cc3). That took 2-5 s.
Duplicates sent by the coordinator were considered, but warm a node only as fast as its share of the load: 17 searches/s in the run above.

| p99 search of 5 s, ms | Version | Before the join | As the download starts | As the replicas start to serve | Worst staleness |
|---|---|---|---|---|---|
| Two replicas of 2 cores on a shared machine, 400 searches/s; two and three runs | Old | 11-16 | 23, 35 | 85, 112 | 950, 3,510 |
| | New | 7-15, once 101 | 24, 20, 32 | 21, 20, 13 | 370-410 |
| Three replicas of 4 cores on a quiet machine, 800 searches/s; one run each | 2b37338 | 5.3-6.0 | 7.5 | 50 | 2,513 |
| | 9647d96 | 6.2-8.5 | 8.0 | 10.3, and 11.7 two intervals later | 398 |

The goal of 1.2x is still missed. On the quiet machine the worst interval is 1.6x for searches, and 1.9x for acknowledgements (29 ms against
14-17; the old code had 41 against 9-10). In one shared run the replay of 900,000 operations gave 44 ms. The likely cause is that joining nodes
also coordinate requests while they compile, download and index; it was not isolated. Lower priorities for those threads were not tried.

## 540 million operations

A follower began as three one-core nodes that took the leases. Fifteen real ones replaced them just before the resume, which
saves paying for idle machines. Each store was MinIO without parity on four to six machines.

**First run** (c53783e; home 15 x 2 cores, 30 minutes at 300,000 events/s; gaps of 546 and 552 million). With leases kept, the gap was 24 million
after 234 s. Then two nodes filled their disks and exited, and replacing their copies filled a third. After two were restarted empty, the follower
was fresh at 14 minutes, with the leader's 744,400,000 events. Three causes:

- Placement by count gave nodes 6 to 20 GB (placement.md).
- Primaries pulled faster than their backups accepted, and kept up to 64 MB per shard: 6.7 GB of an 8 GB heap. Each log
  checkpoint repeats the uncommitted records, once per 32 MB, so a log limited to 32 segments reached 7 GB. Credit to the leader
  now follows the commit, segments grow with their checkpoint, and the limit counts bytes. The largest of five sampled logs in the second run was 2.8 GB.
- A download took the last free byte. It now leaves 1 GB.

The follower with expired leases imported at 1 Gbit/s from a saturated store. It had 14 of 1,208 shards left after 10 minutes and 3 after 13, and
the last one never finished, because its disks filled too. The leader's median p99 went from 222 to 538 ms; its
nodes were 65-95% busy before, and lost more time to other machines on their hosts once the followers worked.

The oracle reported 139 wrong answers in 498,000. Three were the counts of streams that were still stale when its two-minute wait ended. It
then required every event regardless of reported staleness. The five searches that it printed were on one of those streams and reported
unbounded staleness. The other 131 were not printed, so their cause is inferred.

**Second run** (77a6e68; home 15 x 4 cores, filled at 780,000 events/s over 800 streams). Leases kept: 594 million in 250 s, with the leader's p99 at 1.13 times.
Leases expired: stopped after 440 s to save machine time, which also ended the driver before its check. No shard was rebuilt for three
minutes, and the store was far from busy by the end. The ideas that it left, which the next section tries:

- Imports and downloads share one first-in, first-out queue per node, so the first download waits for the node's last import, and the
  backups wait for that download. Separate permits would overlap the three steps.
- The importing primary could keep the chunks that it copies, and skip its own download.
- Eight imports per node are too few for thousands of small shards at 140 ms, since each takes several round trips. Only five nodes held primaries here.
- An index created during a pause has no lease, so a pause across a rollover always bootstraps in part.

## The rebuild on one machine

`bin/bench-paused-follower` keeps what made the scenario hard: 1,200 stale shards of Zipf sizes, 140 ms, a capped link and continuing
ingest. The stores are S3Proxy. The disk allowed a gap of 29.6 million events, or 3.3 GB. Other work shared the machine, and each cell is one run.

### Each change

Seconds until fresh, with leases expired, at 1 Gbit/s. The link alone needs 28 s for the large gap and 3 s for the small one.

| Version | One node per region, large gap | Three nodes on 5 cores, large gap | The same, 3 million events |
|---|---|---|---|
| Before (2b37338) | 92 | 75 | 39 |
| Separate permits for imports and downloads | 95 | | |
| And imports bounded by bytes, up to 32 shards (2091e7d) | 43 | 60 | 30 |

- **The old code** showed the symptoms of the real machines: no download until a node's last import, then an idle link. Eight small
  imports moved 8-25 MB/s, because each takes three round trips.
- **Separate permits alone gained nothing** with one node, which was the wrong guess: its local download took seconds, and the
  imports still starved the link. They stay because three copies download in two steps, which took the last 30 of the old code's 75 s.
- **Few primaries.** The first column has all 1,200 on one node, which now imports large shards at 80-120 MB/s. One node is slightly too few for the link.
- **Five cores** were then saturated, for three nodes and two stores. With 15 (3a691b6), the large gap took 27.9 and 29.0 s, at 92% and 89% of the link.
  Two more runs on five cores that other work also used (0099e5f) took 63 s, and over the 85 s of the run; the second converged 12 s after ingest stopped.
- **Newest index first** (0099e5f). A write index that waits grows by about 100 B per event, against 35 B as history. The scaled run below
  went from 559 to 500 s, but smaller records explain 8% of those 11%. The calculated gain is 6% over a random order and 14% over the worst.
- **Leases on new generations:** see retention-leases.md. With leases kept, no shard bootstraps now. The large gap took 31 s on 15 cores, and 88 and 102 s on five.
- **A full disk.** Eight concurrent downloads could take the free space together, so that none finished and freed the prefix that it replaces.
  A download now reserves its missing bytes first (d0e8d89). Found by reading, and tested only with a simulated disk size.
- **Hot write indices converge.** Even with a lease of 1 s, no shard of the two scaled runs or the two on 15 cores had more rebuilds than copies. A primary
  does not pull while its backups download, so a lease shorter than that download can still expire again.

### Extrapolating to 540 million

The two gaps on five cores cost the follower's nodes 112 and 224 s of CPU. That gives about 80 ms per shard, much of it cold
S3 client code and its compilation, and 36 s per GB. For 1,200 shards and 63 GB it is 100 + 2,300 s, or 4 cores for 10 minutes
(extrapolated, without the stores and the live ingest). So the link decides. Replay with leases kept costs 13 us per event, or 12 cores.

To test the link's part in real time, one run divides the gap, the bandwidth and the ingest by 18, and keeps the shard count and the round
trip. The link was full for all of its 500 s, which is 510 s at exactly 1 Gbit/s. It does not scale down the local stores, disks or cores, so
it cannot show their limits, and the last shard's local downloads would take 18 times as long.

### The leader's latency

The median 5 s p99 during a 29 s rebuild was 1.5 and 1.6 times that before it, and higher still afterwards, when the leader feeds a live follower.
With leases kept it was 0.5, 0.9 and 1.0 times. The baselines ranged from 14 to 49 ms, so these ratios are weak evidence. Five-core runs gave 1.2 and 1.6; earlier ones, with the leader's
logs on the shared disk, 1.5-2.6 with the old code and 1.6-1.8 with the new. Two costs are real: a pin and its release are two Raft commands per shard, here 80 a
second, and one emulator process carries both the downloads and the leader's replication. Neither was isolated. The scaled run has the real rate of pins, and gave 0.9.

### The 139 wrong answers

Sixteen runs checked 567,000 searches, before, during and after the rebuilds, and none was wrong. To reproduce the old report, a follower on 1 Mbit/s was
left stale through the final searches. The old driver then called 1,527 answers wrong, each of which had reported a staleness
above 120 s or unbounded. With the driver requiring every event only after the counts converge, the same run had no wrong search. The 131 originals were not kept, so this shows
the mechanism and not their identity. An answer with unbounded staleness is checked only for the prefix from before the pause, and for false or misordered hits.

### Not built

- **The importing primary keeps its chunks.** It would save a third of the local downloads, at most 13 of the follower's 246 CPU seconds, and no time on a full link.
- **Reusing the stale prefix.** A rebuild copies whole shards. A pause that starts 30 minutes into an hourly index therefore doubles the bytes, and needs 1.7 Gbit/s
  (calculated). Copies flush and merge at different positions, so their files never match; it would take splicing segments, or replaying the history inside the leader's stored ones.

## 100,000 shards

Rollovers and controller failover met their goals at once, with 25,000 copies per node, 16 times the density of 200 nodes. Two things were slow.
The store did not shrink for three minutes after retention deleted 24,000 stored shards, because the sweep listed them all before it deleted any. It now
deletes 200 at a time; 14,000 were gone after two and a half minutes (834 to 379 MB). And the protocol thread visits every copy
and feed ten times a second: 0.5-0.8 cores at that density, or 0.04 at 1,500 copies (extrapolated). [freshness.md](freshness.md#idle-copies) has the later fix.

## Throughput per node, like with like

Twelve nodes of 2 cores stored 317,000 events/s with bulks of 1,000, and about 140,000 with bulks of 60, which put five events in each
forwarded request, as bulks of 1,000 do on 200 nodes. Transport threads went from 14% to 25% of the Java samples, and compression alone to 14%.

Then 12 and 200 nodes of one core ran side by side, with one and three drivers that used under half of their cores:

| Events per bulk | Nodes | Events/s | Mean machine busy | Of that, Convoy | Stolen by the host | Nodes over 95% |
|---|---|---|---|---|---|---|
| 1,000 | 12 | 101,000 | 0.67 | 0.38 | 0.07 | 1 |
| 1,000 | 200 | 586,000 | 0.85 | 0.30 | 0.18 | 17 |
| 10,000 | 12 | 197,000 | 0.71 | 0.45 | 0.07 | 0 |
| 10,000 | 200 | 708,000 | 0.47 | 0.20 | 0.04 | 2 |

With bulks of 1,000 the limit is the cost per message. On a sampled node the tunnel and its kernel threads took 0.39 cores, Convoy's
transport 0.08, and validating, indexing and flushing together 0.06. The guess that larger bulks would restore the ratio was wrong, or at least not shown: half of the
cluster was then idle, because every bulk waits for the busiest node. The three controllers also held data, and the one refusal examined came from one of
them. They lost the Raft leadership three times, so the rollover that splits the hot streams mostly failed in the first run and came only at the end
of the second, after which the rate rose above 1.1 million events/s. A run with dedicated controllers and split streams is still missing.

Two designs were considered and not built. Holding a node pair's requests to merge them needs a delay of about 40 ms to halve their number, at 25 bulks/s
per node. Relaying through a 14 x 14 grid halves them with 5 ms, but sends each event twice. At the 1,500 events/s per node of the target load, neither is needed.

No node exited at start-up in these runs, with ports 9200 and 9300.

## The rebuild and twenty replicas, with placement groups

The questions, which one machine's disk and cores cannot answer:

1. Does a follower that is 540 million operations behind, with expired leases, become fresh within 10 minutes over 2 Gbit/s? That rebuild has never finished at this size.
2. Do twenty search replicas join a shard of 10 GB at 80% of a 4 Gbit/s store, with p99 within 1.2 times in every 30 s?

Both ran once, on ade1dda2 with TLS and ZGC, for 170 core-hours together. No answer was wrong in 1.0 million searches.

### The rebuild

Home had 24 data nodes and the follower 21, all of 4 cores, 16 GB and 8 GiB heaps. Each store was MinIO on five machines. The link had 140 ms and 2 Gbit/s. The leases lasted 5 minutes and the pause 14.
The follower resumed **549 million operations** behind, in 3,123 shards, under 300,000 events/s and 1,000 searches/s.

| Seconds after the resume | Stale shards | Cross-region GB |
|---|---|---|
| 219 | 595 | 47, at 86% of the link |
| 273 | One driver's 100 streams were fresh | |
| 368 | 65, all with one primary | 57 |
| 537 | 60 | |
| 630, when the load ended | Some | |
| 666 at the latest | 0 | |

**The line is missed:** the follower was not fresh within 10 minutes. It refused fresh reads until then, and all 9,378 copies ended with the leader's digests, which this size had never reached.
The medians of the leader's 5 s p99 acknowledgements rose from 84-120 ms to 136-159, which is 1.3 to 1.6 times against a goal of 1.2. Its primaries then also packed and sent the live history, and their threads' queueing went from 8% to 14%.

The link would have allowed 230 s. The rest was one fault. **The follower's nodes read 10 TB from their disks,** up to 745 GB each and 2.8 GB/s, for 12 GB of segments and 50 searches a second each. Unsealed segments were
mapped without advice, and these machines read 8 MB ahead of a page fault. Once the data exceeded the 4.5 GB of page cache, each random read evicted what the next one needed. Flushes crawled, and the last steps of each rebuild
queued three times behind all flushes. Searches got p99s of 26 to 49 s. The same read-ahead had shown in the first run of twenty replicas, where it was changed on the machines and not in the product.
A profiler ran for 6 s on the slowest node, and two thread dumps were taken there.

`GET /_ccr/stats` reported a lag of 23,395 operations at the resume, because a stale shard counted 0.

### Twenty replicas

Three voters of 8 cores held a shard of 100 million events and 8.5 GiB, under 20,000 events/s and 400 searches/s. Twenty nodes of 4 cores downloaded it in 403 s, which is 91% of the store's 4 Gbit/s.
They began to serve within 43 s of each other, and no search failed. The staleness stayed under 1.4 s.

| Median of the 5 s p99s, ms | Before, 130 s | Download, 365 s | Start of serving, 60 s | Afterwards, 285 s |
|---|---|---|---|---|
| Search | 24 | 33 | 48 | 41 |
| Range of that over 30 s windows | 20-50 | 15-123 | 26-60 | 15-80 |
| Acknowledgement | 54 | 74 | 116 | 83 |

The goal of 1.2 times is **not shown**. The step of five times at the start of serving is gone, but this run cannot resolve 20%: the host took up to five of one voter's eight cores, and that
correlates with the search p99 at 0.76. The quiet intervals of every phase had the same 14 to 18 ms.

## The paused follower again

The questions, which need the same disks and link as above: is the rebuild within 10 minutes now that unsealed segments are mapped with advice? And how long does the catch-up take with the leases kept, which is the default and was last run on 0.1.0?

Both ran once, on 1922b32d, for 221 core-hours together. The layout was the same, except that the controllers and the follower's five store machines had 2 cores. The drivers ran `bench --pause-follower` with 300,000 events/s and 1,000 searches/s on the follower.

| | Leases expired | Leases kept | Goal |
|---|---|---|---|
| Operations behind | 537 million | 542 million | 540 million |
| Until a count of all streams with `max_staleness=5s` succeeded for good, per driver, s | 452-458 | 245-259 | 600 |
| Cross-region GB until then | 57.8 | 17.2 | |
| The leader's p99 acknowledgement, median of the 5 s intervals per driver: before, during and after the catch-up, ms | 75-87, 98-117, 83-104 | 87-101, 66-79, 78-101 | |
| During, against before | **1.22-1.44** | 0.74-0.85 | 1.2 |
| Copies with the leader's digest | All 14,234 | All 14,457 | All |
| Failed events, failed searches and wrong answers, in 690,000 searches | 0 | 0 | 0 |

The rebuild went from 630-666 s to 458, and a follower's node read at most 39 MB/s from its disk in one sample, against 2.8 GB/s before. The leader's latency still misses during a rebuild. The ratio below 1 with leases kept is no gain:
the baseline is the minute after the warm-up's ramp, with sealing of the preload and compilation, so the noise between phases is at least 25%. In both runs single intervals reached 1.1 s within 30 s of the resume, which the medians hide.

Neither catch-up is bound by the link, which allows 230 s and 70 s. After 370 s of the rebuild, nine tenths of the bytes had crossed. The rest was the queues of four follower primaries with 64 to 123 stale shards each, on machines that were mostly half idle,
while the follower's store machines had 8-56% idle time. With leases kept, the last 35 s or more belonged to one primary. Spreading the last shards over the idle nodes is the next gain.
