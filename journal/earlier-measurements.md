# Earlier measurements

These are the figures of earlier commits, as the manual gave them. [Performance](../docs/performance.md) has the latest of each kind.

## One machine

Three regions of three nodes on a 32-core AMD EPYC virtual machine, at 150,000 events/s and 12,500 searches/s.
Every stream rolls over during the run. Ranges cover three runs; no answer was wrong.

```sh
bin/convoy bench --streams 400 --rate 150000 --warmup-seconds 50 --seconds 30 --runs 3 \
  --node-jvm-option=-Xms5g --node-jvm-option=-Xmx5g --node-jvm-option=-XX:+AlwaysPreTouch
```

| Figure | Streams | Convoy | 0.1.0 (f1da308) | Baseline (4b4eff0) | OpenSearch 3.5 |
|---|---|---|---|---|---|
| CPU per event, us | 16 | 107-124 | 93-95 | 112-119 | 1,084 |
| | 400 | 126-129 | 87-96 | 120-125 | 12,999 |
| The same with flushes deferred past the run | 16 | 114-132 | 96-98 | 114-122 | |
| | 400 | 147-151 | 101-111 | 132-136 | |
| The same with sealing and term directories | 16 | 156-176 | | | |
| | 400 | 235-245 | | | |
| Zone and region bytes per event | 16 | 224-225 | 294 | 294-295 | 907 |
| | 400 | 247-248 | 319 | 320 | 2,024 |
| Disk per event and copy, unsealed / sealed, B | 16 | 98 / 67-71 | 95 | 103-105 | 245 |
| | 400 | 105 / 73 | 101 | 109 | 397 |
| p99 acknowledgement, ms | 16 | 36-65 | 25-30 | 63-254 | 77 |
| | 400 | 74-87 | 37-55 | 132-275 | 630 |
| p99 search, ms | 16 | 9-25 | 5-7 | 17-193 | 21 |
| | 400 | 17-18 | 8-11 | 70-144 | 60 |
| p99 until searchable on both followers, ms | 16 | 294-420 | 198-210 | 285-425 | 2,191 |
| | 400 | 342-402 | 200-225 | 332-594 | 5,894 |
| CPU per search on one hour of 3.6M events, us | 1 | | 275-300 | 537 (one) | 3,847 (one) |

- The Convoy column is of commit b6d1c5f for 16 streams and 34b6484 for 400. The latter has two runs, because the third failed while sealing.
  It misses the goal of a tenth of OpenSearch's CPU time with 16 streams ([journal](cost-of-safety-rules.md#history-and-placement)).
  The remaining figures of this section are of 0.1.0.
- The OpenSearch column is its best value in any run of four configurations, at 14,000-26,000 events/s with 16 streams and
  1,000-1,900 with 400. Its latencies are without a rollover. On a warm single cluster a search costs it 1,100-2,000 us.
- The baseline alternated with Convoy, while the host withheld up to 6% of the CPU time. In another series with 16 streams, Convoy
  took 87-98 us (90-103 with deferred flushes), with a p99 acknowledgement of 29-46 ms.
- At 170,000 events/s, about 60% of the maximum, p99 acknowledgement with 400 streams is 39-45 ms. The count of wrong answers
  was not saved for those runs, nor for one run each of CPU per search and of the killed node.
- **Maximum** (one run): offered the whole load of 300,000 events/s and 25,000 searches/s over 400 streams, the machine takes
  every event at 88 us, but only 24,400 searches/s. It is saturated: p99 is 1.4 s to acknowledge and 1.6 s to search.
- **A follower node killed and restarted 5 s later** (400 streams, 180,000 events/s): p99 search is 19-25 ms, and 30-45 ms
  in the worst 5 s. p99 is 55-60 ms to acknowledge and 424-520 ms until searchable.

Other workloads, with 16 streams at 30,000 events/s, where fixed costs weigh more; commit 54d9e36. The three runs of each ran
concurrently on 10 cores each. In parentheses is OpenSearch's better value from one run each of segment and compressed document
replication, at 2,000-14,000 events/s on all 32 cores.

| Workload | CPU us per event | Deferred flush, us | Zone and region B | Disk B | p99 acknowledgement, ms |
|---|---|---|---|---|---|
| Reference | 104-109 (1,084) | 14 | 297 (907) | 111 (245) | 27-32 |
| `--tls` | 124-128 | 14 | 300 | 111 | 40-49 |
| `--client-ids` | 138-140 (1,337) | 18 | 470 (1,302) | 137 (298) | 65-86 |
| `--schema logs` | 155-159 (1,350) | 20 | 385 (1,045) | 114 (294) | 73-116 |
| `--generations 50` | 179-190 | 28 | 300 | 116 | 56-157 |
| `--bulk-size 10` | 192-196 (11,101) | 15 | 365 (3,912) | 121 (287) | 78-103 |
| `--event-bytes 2048`, 10,000 events/s | 583-593 (3,275) | 70 | 3,562 (8,670) | 1,042 (1,905) | 528-611 |

OpenSearch has no figures for TLS or 50 generations. [The journal](opensearch-comparison.md) lists the runs and
profiles what is left.

## A week of history

Each column is one run of the [history workload](../docs/benchmark.md#a-week-of-history) on one node of eight cores, with its driver and store on the same virtual machine. Every column had
a machine of its own, and machines differ in speed. CPU time is that of the whole process, at 1,000 searches/s without writes. No answer was wrong.

| 400 streams, sorted by shipment | 2 generations, 0.5M events | 168, 12M events | 168, 120M events | Goal |
|---|---|---|---|---|
| Lookup in one stream, ms of CPU | 0.72 | 1.03 | 0.77 | 1.5 times the first column |
| Lookup in all streams | 1.6 | 3.3 | 2.2 | 2 (missed) |
| Prefix lookup in one stream | 0.64 | 23, saturated | 23, saturated | |

While all 400 streams take writes, a lookup in all of them costs 3 to 8 ms.

The next runs had 168 generations, a disk capped at 6,000 operations a second, and 400 searches/s right after a restart with an empty page cache. The sorted
run's page cache stayed under 1 GB, beside 11.8 GB of data. Its build lacked the warm-up from stored events that the other had.

| | Sorted by shipment, 300M events in 20 streams | Time order, 50M events in 4 streams | Goal |
|---|---|---|---|
| Disk per event and copy, with the term directory, B | 39.1 | 56.4 | 45, 60 |
| Mean disk reads per search of the mix, first 30 s | 2.5 | 5.7 | |
| p99 of the mix, first 30 s, ms | 517 | 4.7 | 50 |
| Mean disk reads per lookup, next 30 s | 3.1 | 8.2 | 20 |
| p99 of lookups, next 30 s, ms | 6.3 | 25.5 | 50 |

On three regions with 16 streams, 168 generations and 150,000 events/s, with sealing during the run, the history job took 144-147 us per event, against 107-124 us for the
reference job in three alternating runs. Its sealed files were in the page cache. It missed two latency limits: p99 was 61-69 ms to search and 1.4-1.7 s until searchable.

Those runs predate the [formats](values-stored-once.md) of 0.4.0, which take 1 B less in sorted files and 4 B less in time order.
To size a node's disk, allow 40 B per event with `index.sort.field` and 55 B without, and 100 B for the newest two hours. A lookup takes about 2.4 reads per generation with
a hit, so shipments with few events cost more than these means: about 12 reads when shipments are drawn evenly, and 44 at p99. Provide 15 operations a second for each
search per second on the node. With few events in a generation, the fixed costs dominate: 180 events per shard take 77 B each.

## Paused followers

Two regions of three nodes on one machine, 140 ms apart. The follower resumes 29.6 million events behind, in 1,200 shards of 400
streams, while ingest and searches continue. The regions run on separate cores, and the leader's logs are on tmpfs so that the
follower's disk writes do not delay them. No answer was wrong, fresh reads were refused until the follower had caught up, and
every copy ended with the leader's digest. [The journal](scale.md#the-rebuild-on-one-machine) has slower runs on fewer cores.

```sh
CONVOY_NODE_JAVA_OPTS='-Xms2g -Xmx2g' LEADER_CPUS=2-7 EMULATOR_CPUS=8-10 FOLLOWER_CPUS=11-25 \
  bin/bench-paused-follower /tmp/paused 1s --preload 32000000 --rate 10000 --search-rate 200 --warmup-seconds 30 --seconds 50
```

| | Leases expired | Leases expired, everything at 1/18 scale | Leases kept (`12h`) |
|---|---|---|---|
| Commit, runs, follower's cores | 3a691b6, two, 15 | 0099e5f, one, 5 | 3a691b6, one, 15 |
| Link and ingest | 1 Gbit/s, 10,000 events/s | `BANDWIDTH=56mbit`, 16,700 events/s | 1 Gbit/s, 10,000 events/s |
| Until `max_staleness=5s` reads succeed | 28-29 s | 500 s | 31 s |
| Cross-region bytes, and share of the link | 3.2 GB, 89-92% | 3.5 GB, 100% | 1.0 GB, 26%; indexing is the limit |
| Median of the leader's 5 s p99 acknowledgements before, during and after, ms | 14, 22, 26 and 22, 32, 44 | 49, 45, 41 | 35, 16, 28 |

The goal is 10 minutes for 540 million operations at 300,000 events/s, with the leader's p99 within 1.2 times.

- **Leases expired, extrapolated:** 510 s at 1 Gbit/s, or 0.86 Gbit/s for 10 minutes. This size has not finished on real machines.
  A rebuild copies whole shards, so add about 100 B for each event that a stale shard already held; these figures assume 9% of the gap.
  The p99 goal held in the scaled run, and was missed at 1.5-1.6 times where the 1,200 rebuilds took half a minute.
- **Leases kept, extrapolated:** 0.35 Gbit/s and 12 follower cores for the backlog. On three regions of 15 machines of 4 cores
  (77a6e68), 594 million took 250 s at about 1 Gbit/s, and the leader's p99 rose from 78 to 88 ms. All 12,234 copies had the
  leader's digest; searches were not checked.

## Separate machines

Every node ran on its own AMD EPYC virtual machine with 4 GB of memory per core and 25 GB of free disk. Regions had three
zones, round trips of 80 and 140 ms and a MinIO store each. Traffic passed through tunnels that use the nodes' cores, and
processor speeds differed by up to 2x. The drivers ran `convoy bench --url`. Each figure is from one run;
[the journal](scale.md) has the failed ones. A total of 40 TB and shards of 50 GB have not been tested. These runs
precede the grouping of rollovers, which on one machine took 400 of them from 0.35 to 0.85 s.

### The whole load

Three regions of 15 nodes, with 4 cores and 8 GiB heaps, took 300,000 events/s into 400 streams and 25,000 searches/s. Each release ran once
on the same machines, for ten minutes with two rollovers of every stream. The ranges are over four drivers with 100 streams each. None of the
16.7 million answers of a run was wrong, and no request failed.

| | Commit a548f1b | 0.1.0 | Limit |
|---|---|---|---|
| p50 / p99 acknowledgement, ms | 23-24 / 74-76 | 23-26 / 70-74 | 100 |
| p50 / p99 search, ms | 5.1-5.7 / 31-32 | 4.3-4.9 / 27-28 | 50 |
| p50 / p99 until searchable on both followers, ms | 160-162 / 241-250 | 139-141 / 201-207 | 1,000 |
| p99 of the drivers' send delay, ms | 0.8-1.9 | 0.8-1.7 | |
| Requests to primaries per bulk | 10.0 | Not counted | 13 |

These runs of earlier commits had the same load and one rollover, and precede [placement groups](../docs/placement.md). No answer was wrong.

| | 3 x 15 nodes of 4 cores, commit 9239b73 | 200 nodes of 2 cores and 2 x 60 of 4, commit a757fa9 | Limit |
|---|---|---|---|
| p50 / p99 acknowledgement, ms | 37 / 89 | 69 / 200 | 100 |
| p50 / p99 search, ms | 10 / 58 | 14 / 250 | 50 |
| p50 / p99 until searchable on both followers, ms | 151 / 274 | 165 / 399 | 1,000 |
| 400 rollovers | 0.33 s | 0.46 s | 2 s |
| Twice the load | Not run | 49,000 searches/s; p99 of up to 6.5 s | |
| Power loss, without loss of an acknowledged event | On a zone; p99 2.8 s as it left and as it returned | On all home nodes | |
| Home cut off, until east acknowledges on all streams | 16.1 s | 17.2 s | 30 s |
| East then takes 300,000 events/s, with a p99 of | 0.8 s | 1.8 s | |

The first column is the worse of two drivers with 200 streams each, over 40 s. In both runs nothing was missing once home returned.

### 320 small nodes with a week of generations

200 + 60 + 60 nodes of 2 cores with TLS held 168 small generations of 400 streams, and were offered the whole load ([method](../docs/benchmark.md#many-machines)). The hosts took a tenth of the machines' time.
No answer was wrong, but **the latency limits were missed**. Before the rollover, p99 acknowledgement was 1.7 s, and the followers were saturated at 19,600 searches/s, because a search
takes time for each generation. When home was cut off afterwards, without load, east acknowledged writes after 20 s. [The journal](where-the-time-goes.md) has the causes.

### Twenty search replicas join a hot shard

A shard of 12 GB took 20,000 events/s and 400 searches/s on 23 nodes of 4 cores, with the store capped at 4 Gbit/s; commit
199c971. The downloads took 511 s, or 95% of the cap. They read 245 GB from the store, while all traffic between nodes,
including the history since the stored commit, was 12 GB. No answer was wrong.

| Median of the 5 s p99s, ms | Before | Whole join, 544 s | Its last 55 s, as the replicas start to serve | After |
|---|---|---|---|---|
| Acknowledgement | 49 | 48 | 60 | 55 |
| Search | 41 | 49 | 217, at most 288 | 46 |

That commit precedes the [slow start](../docs/search.md#copies-and-failures) of new copies, which was measured only on one machine: three replicas of
4 cores joined a shard of 0.5 GB at 10,000 events/s and 800 searches/s, in one run of 9647d96. The goal of 1.2x is missed in the worst interval.

| p99 of 5 s, ms | Before | Worst during the join | Without the slow start: before, worst |
|---|---|---|---|
| Acknowledgement | 14-17 | 29 | 9-10, 41 |
| Search | 6.2-8.5 | 11.7 | 5.3-6.0, 50 |

### Many shards

One cluster of 12 nodes of 2 cores, commit 2d55fa7. Of the shards, 25,000 held a few events and the rest were empty.

| | 25,000 shards | 100,000 shards | Goal |
|---|---|---|---|
| 400 rollovers | 0.36-0.79 s | 0.97-1.85 s | 2 s |
| Raft leader killed, until the next metadata change | 0.72 s | 1.54 s | 5 s |
| That node's restart | 9.5 s | 18 s | |
| Live heap and open files of a node | | 307 MB, 200 | |

Idle traffic at 98,000 shards was 67 kB/s in total; it is 9 kB/s with no shards, when nodes hold no sessions. On one machine, 9,900 idle
copies add about 0.01 cores to a node. Retention removed 94,000 shards in about a minute under light load. One node deletes their objects, at about
100 shards per second.

### Throughput per node

Home alone at saturation, on nodes of one core, three of which were also controllers; no store; commit 9239b73. Each
bulk spans 400 streams. The goal, 80% of the small cluster's rate per node, is missed.

| Events per bulk | Events/s per node, 12 nodes | 200 nodes | Ratio | Process CPU per event, 12 / 200 nodes |
|---|---|---|---|---|
| 1,000 | 8,400 | 2,900 | 35% | 45 / 102 us |
| 10,000 | 16,400 | 3,500 | 22% | 27 / 57 us |

That commit precedes [placement groups](../docs/placement.md), so a bulk sent a request to nearly every node. Prefer dedicated controllers
in a large cluster: on the saturated ones, 400 rollovers took 25-31 s and many failed with 503.

### A lossy link

Two regions of three four-core machines had CUBIC, an MTU of 1,500, a round trip of 140 ms and 0.1% packet loss each way. `convoy bench --url ...
--streams 1 --rate 55000 --search-rate 200 --no-rollover` wrote to one shard.

| Measured | Result |
|---|---|
| p99 until searchable on the follower, two runs of 90 s | 719 and 708 ms |
| Catching up after following was paused for five minutes, one run | About 115 s |
| One node's reads from the other region's store, two runs | 21.6 and 23.5 MB/s |

## The README's comparison of 0.2.0

Nine copies in three regions and 16 streams, from the table under [One machine](#one-machine): 107-124 us per event, plus 49-55 us of deferred flushes and sealing, against OpenSearch's 1,084 us.
OpenSearch's deferred work was not counted, and the two had different rates.

## Early builds of 0.4.0

The manual had these figures until the final runs. "Current" is `d25e1549`.

### Steady state

[Whole generations](../docs/benchmark.md#steady-state) up to their seal, on three regions of three nodes and 32 EPYC cores. The commits alternated, three runs each, and no answer was wrong.

```sh
bin/convoy bench --steady-state --streams 400 --rate 100000 --generations 0 --warmup-seconds 45 --seconds 35 --search-seconds 4
```

| | Current | Before the CPU work of 0.4.0 |
|---|---|---|
| CPU per event, us | 198-221 | 245-257 |
| Of that, compiler threads | 30-34 | 24-26 |
| Fixed CPU per stream and generation, s | 0.37-0.42 | 0.42-0.45 |
| Cross-zone bytes per event | 204-209 | 210 |
| Sealed disk per event and copy, B | 80 | 78 |
| p99 acknowledgement, ms | 55-77 | 62-96 |
| p99 search, ms | 458-714 | 211-281 |
| p99 until searchable, ms | 754-1,178 | 1,440-2,048 |

The load starts at its full rate in empty generations, and its first 5 s are the slowest. All current runs therefore missed the limit for searches, and one that for visibility; in that run, 285 searches failed.
[The journal](steady-state.md) has the profile.

The following are single runs with 16 streams, a warm-up of 70 s and 40 s of load. The two of each pair ran at the same time on 16 cores each. The second pair is of an earlier build.

| Workload | Events/s | CPU per event, us | Of that, compilers | p99 acknowledgement, search, ms |
|---|---|---|---|---|
| Reference, after two sealed generations | 40,000 | 233 | 34 | 57, 465; 304 searches failed |
| The same with `--tls --client-ids` | 40,000 | 312 | 36 | 376, 1,480; 7 searches failed |
| Reference | 12,000 | 365 | 100 | 39, 19 |
| OpenSearch 3.5, segment replication | 12,000 | 1,278 | 140 | 118, 80 |

The run with TLS met the limits from its 15th second on. Overloaded with 2 KB events, all 32 cores took about 45,000 a second. At 27,000, p99 acknowledgement was 57 to 343 ms per 5 s, which misses the limit.
That run was stopped before its answers were checked. An idle data node takes [18 millicores with frozen generations, and 35 to 50 with write indices](young-and-idle-jvms.md#idle).

### Query shapes

The first [73 query shapes](../docs/benchmark.md#query-shapes), on an earlier build of 0.4.0, against OpenSearch 3.5. Each system had 4 cores of an AMD EPYC VM and a 3 GiB heap. The three states ran
at the same time on separate cores, three times, with 0.2 s of timed requests per shape. All answers were equal. Ratios are times OpenSearch's speed, with the range of the runs.

| | Unsealed | Sealed | Sorted |
|---|---|---|---|
| Geometric mean, caches off | 7.0-8.3 | 4.5-4.7 | 2.9-3.2 |
| Geometric mean, caches on | 6.5-7.2 | 4.2-4.4 | 2.7-2.8 |
| Throughput of 4 clients, caches off | 9.7-12.1 | 5.1-7.3 | 5.0-5.4 |
| Throughput of 4 clients, caches on | 11.0-11.9 | 5.4-5.7 | 4.7-5.2 |
| Shapes whose median is over 1.2 times and 2 ms slower, caches off / on | 0 / 0 | 1 / 1 | 7 / 8 |

Convoy was tuned on these shapes. A later version scored 4.0, 3.4 and 3.0 on 28 [new ones](fresh-shapes.md), in one run. It can be 2 to 4 times slower than OpenSearch
at ranking by frequent words in sealed generations, and at unselective ranges and sparse sort keys in sorted ones.

## The main job of 0.4.0

`bin/convoy bench --streams 400 --rate 150000` ran three times in a row from the release archive, on 32 EPYC cores. No request failed.

| | Measured | Limit |
|---|---|---|
| p99 acknowledgement, ms | 42-53 | 100 |
| p99 search, ms | 15-24 | 50 |
| p99 until searchable, ms | 260-290 | 1,000 |
| CPU per event under load, and with the flush and the seal of these small generations, us | 121-130, 205-214 | |
| Bytes per event between zones, and between regions | 196-200, 40 | |
| Disk per event and copy, before and after the seal, B | 109, 69 | |
