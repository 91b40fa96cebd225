# The main job's CPU in a steady state

## Problem

A run of 30 s was mostly compilation and a fixed cost per generation, and it left out the flushes, merges, term directory and seal that its events caused. At `43a9ebe2`, on 12
shared Intel cores, such a run took 249 us per event, and the work that it had put off 389. Calculated for hourly generations, an event cost 253 us, against a floor of 30.
The goal was 0.75 times that commit's cost.

## The measurement

`convoy bench --steady-state` takes whole generations to their seal, and fits a line through a large and a nearly empty one. [Performance](../docs/performance.md#steady-state) has the results.
The goal is missed: the [final runs](#final-runs) gave 0.94. Before them, `d25e1549` cost 0.82 times as much as `43a9ebe2`, by the medians of three alternating runs.

| Runs in order, with a warm-up of 45 s and 35 s of load | `43a9ebe2` | `d25e1549` |
|---|---|---|
| Total without the fixed cost, us per event | 245, 257, 251 | 207, 198, 221 |
| During the load | 169, 180, 177 | 137, 136, 158 |
| Compiler threads | 24, 26, 24 | 30, 30, 34 |
| A search alone, us | 727, 718, 676 | 535, 454, 430 |
| p99 search in the first 5 s, ms | 470, 414, 494 | 852, 932, 1,120 |
| The same from 10 to 15 s | 8, 10, 12 | 8, 8, 20 |
| Idle millicores per node, controllers included | 45, 46, 45 | 43, 46, 50 |

The first 5 s got worse for searches, and 285 failed in the last run. The cause was not isolated; searches of cold sealed files on the I/O threads are a suspect.
An earlier series, with a warm-up of 50 s and 45 s of load, gave `ac86830f` a ratio of 0.90:

| Runs in order, us per event | `43a9ebe2` | `ac86830f` |
|---|---|---|
| Total, without the fixed cost | 260, 240, 233 | 226, 210, 216 |
| During the load | 185, 171, 157 | 157, 151, 158 |
| Rollover and flush, with the fixed cost | 42, 37, 37 | 38, 33, 34 |
| Seal, with the fixed cost | 71, 71, 77 | 71, 64, 64 |
| The fixed cost in those two rows | 39, 40, 40 | 42, 41, 42 |
| Compiler threads in all rows | 21, 19, 20 | 23, 22, 22 |
| A search alone, us | 729, 727, 771 | 747, 720, 679 |

The mode is still short of a true steady state. With a warm-up of 50 s, compilers took a tenth of the total, and the first 5 s of the load took 20 to 26 cores against 14 to 18 later. A generation
of 4.5 million events merges little, so cheaper merges hardly show. The searches' time windows reach into the warm-up's sealed files, which a real generation enters only after
an hour, and which the page pool does not serve. That may be why a search did not get cheaper; it was not isolated.

## What each change gained

| Change | Gain by itself |
|---|---|
| [Page pool](page-pool.md) | 116-143 to 72-82 us per search in `SearchBenchmark` |
| [Value plans](value-plans.md) | 0.2 to 0.5 us per event and copy in `EngineBenchmark` |
| [Omitted columns](omitted-columns.md) | Not measured by itself. A profile gave indexing and flushing 2.2 us per event and leader copy |
| [Id checks](id-checks.md) | A profile gave 9 us per id and generation to the term directory, and 1.1 us to the lookup that replaces it |
| A copy's role and voters are cached | Not measured by itself. A profile gave their lookups 2.5 us per event in two regions |
| Merges count tokens from the postings' lengths | Not measured by itself. It saves one of two passes over the postings of text |
| [Packing with fewer symbols](packed-frames.md#fewer-symbols) | 2.0 to 1.06 us per event for each of six copies, and up to 1.1 us for each packing |
| Digits parsed eight at a time, one check for ASCII, and hints for templates | Validating and encoding an event: 4.15 to 3.3 us, and 5.5 to 3.65 for logs. The bytes are the same |
| Unsearched backups apply their records at the tick | The leader's workers took 16.8 against 18.9 us per event at 80 bulks a second, with 517 against 941 wake-ups (one run each). No gain at 8 bulks a second (two runs each) |
| [A cheaper term directory](term-directory.md#the-cost-of-building) | 460 to 375 ns per posting |
| Searches of sealed segments stay on the I/O thread until a block is missing from the page cache | One node, one concurrent pair: the HTTP and search threads took 497 against 609 us per search, with a third of the wake-ups. Before, such a search started over on a search thread |

## What stands in the way

Profiles with async-profiler: two regions of three nodes on four EPYC cores, 400 streams, 15,000 events/s, after the page pool and the value plans. The last two rows are of a generation of 1.5 million events in 40 streams.

| us per event | Leader | One follower |
|---|---|---|
| Searches: HTTP, parsing, coordination and matching | | 27 |
| Bulk requests and validation | 11 | |
| Packing, unpacking | 4 | 6 |
| Transport and log | 8 | 5 |
| Replication loop | 10 | 7 |
| Apply | 3 | 2 |
| Index, flush and merge | 8 | 11 |
| Controllers, heartbeats and timers | 6 | 6 |
| Seal, both regions together | 13 | |
| Term directory, both regions together | 8 | |

No method has more than 4% of the samples, apart from the kernel's task switch with 7%. With 400 streams a record has about four events, and each copy handles it
several times, with cold caches each time: indexing takes 2.2 us per event on a follower's copy and 1.3 us in a flush's single pass. Larger records, or fewer wake-ups per record, would gain more than any loop.

A later run on 32 cores had two sealed generations before the load, and took 211 us per event. These are its threads during 30 s of the load. The floor of the whole job is 30 us.

| us per event | Leader | Both followers |
|---|---|---|
| HTTP and search threads | 5.2 | 60.6 |
| Workers: validation, apply, indexing | 8.9 | 6.6 |
| Replication loop, with unpacking | 5.9 | 9.1 |
| Packer | 3.8 | |
| Transport and log | 8.8 | 2.5 |
| Flush and merge | 1.6 | 5.0 |
| Compilers and collector | 1.0 | 10.2 |

Searches are thus nearly half of the load. Their profile is flat too: a third is matching, and HTTP, compiling the query, indexing the tail and fetching each take about a tenth or less.
The flush, the term directory and the seal after the load add 66 us without their fixed cost.

## Other workloads

| Workload | Finding |
|---|---|
| TLS with client ids | 1.34 times the reference, against a goal of 1.3. In one region, the ids' lookups, checks, encoding and second round take 7 us per event, and no single step stands out |
| Bulks of 10 | About 530 us per event in one region at 4,000 events/s. A bulk causes 55 wake-ups: 21 in the log, 10 in the transport, 9 in the replication loop and 7 in workers |
| 2 KB events | The largest gap. Encoding takes 24 us once; each copy then spends 15 on indexing, 17 on flushing and 12 on merging. The profile is flat, and the cause of the slow acknowledgements was not found |

## Not built

| Option | Reason |
|---|---|
| A term directory from sealed files, once per region | A generation is sealed an hour after its rollover, and lookups and id checks need it indexed before. Of the directory's 1.35 us per event and copy, only the scan and the first sort (0.6) could be shared, less the cost of a download. The rest merges runs, which differ by node |
| Indexing the tail column by column | About 3 us per event over all copies (calculated). Half of the indexer's 2.5 us resolves terms, which would remain |
| The replication loop on a transport thread | 2 to 4 us per event (calculated), but a slow step would delay all of that thread's connections |
| Raw spill files in the term directory | Calculated from that profile: 0.2 us per event and copy |
| Followers' backups that download merged segments | See [omitted columns](omitted-columns.md#followers-backups-that-download-merged-segments) |

## Wrong guesses

- The slow searches with TLS looked like a burst of handshakes. The server now computes them off its I/O threads, and the driver opens two at a time, but the next run's first 10 s were no better. Its 16 cores were nearly saturated then.
- The JVM's default inlining limits did not speed up the indexer: 2.74 against 2.85 us in `EngineBenchmark`, within the noise.
- Four cores cannot warm up nine JVMs: after two minutes a search still took 2.6 ms. Profiles there must leave out the compiler threads.
- A forced merge of a stream also reaches its empty write index, which made the backups write columns for the whole next generation. Only a profile of the benchmark showed it.

## Final runs

Each series had an otherwise idle virtual machine of 32 EPYC cores. No request failed, and no answer was wrong. "Withheld" is the time that the virtual CPUs waited for the host, over the whole run.
Latencies are p99 in ms of acknowledgement, search and visibility.

### Against the last release

The command is that of the manual, with seeds 1 to 3. The driver of `e08524c7` ran both, alternately. Later commits changed the thresholds of automatic search replicas, a rule of the catalog and the owner of the handshake thread.

| Runs in order | `43a9ebe2` | `e08524c7` |
|---|---|---|
| `steady_cpu_us_per_event` | 275, 291, 270 | 272, 258, 229 |
| During the load | 191, 202, 195 | 191, 184, 166 |
| Flush; seal, with their fixed cost | 48, 49, 45; 87, 92, 82 | 52, 47, 40; 80, 73, 68 |
| Compiler threads | 27, 29, 26 | 38, 38, 34 |
| A search alone, us | 776, 860, 779 | 625, 595, 483 |
| Cores from 5 to 10 s | 18.5, 25.0, 19.6 | 23.7, 24.2, 22.4 |
| Cores from 30 to 35 s | 17.6, 16.9, 17.1 | 13.3, 12.2, 11.3 |
| p99 search in the first 5 s | 760, 1,782, 735 | 1,004, 1,293, 1,083 |
| The same from 10 to 15 s | 11, 155, 13 | 53, 60, 25 |
| The same from 30 to 35 s | 20, 14, 12 | 9, 8, 7 |
| Latencies | 85/392/2,415; 354/1,212/4,788; 113/378/1,734 | 136/728/767; 99/962/898; 112/790/864 |
| Cross-zone bytes | 210, 214, 209 | 210, 205, 205 |
| Sealed bytes per copy | 78 | 80 |
| Idle millicores | 48, 50, 47 | 54, 62, 46 |
| Withheld, s | 79, 511, 66 | 178, 21, 20 |

The ratio of the medians is 0.94, and those of the pairs are 0.99, 0.89 and 0.85. That is worse than the 0.82 of `d25e1549`, on a machine that was 9% slower for `43a9ebe2`. The new build needs 15 to 20 s to settle
after the load starts, and the old one 5 to 10 s. In the last 5 s it takes 0.66 to 0.76 times the cores. An hour's generation would be nearer to that, but none was run, so the goal counts as missed.
The slower start was not profiled. The first searches of sealed segments run cold code and fill caches, and the driver's searches are now queued there instead of refused.

### The main job from the release archive

`bench --streams 400 --rate 150000` on `a472b6b9`, three times in a row.

| Run | Load, flush, seal, total in us | Latencies | Worst 5 s p99 of search | Zone and region bytes | Rollovers, ms | Withheld, s |
|---|---|---|---|---|---|---|
| 1 | 130, 17, 64, 211 | 46/24/266 | 54 | 200, 40 | 834 | 48 |
| 2 | 121, 15, 68, 205 | 42/15/260 | 39 | 199, 40 | 842 | 54 |
| 3 | 129, 16, 68, 214 | 53/22/290 | 80 | 196, 40 | 953 | 55 |

### 16 streams

`--steady-state --generations 0 --warmup-seconds 70 --seconds 40` on `94c9a6c6`, with 4 GiB heaps. Convoy had 12 cores and OpenSearch, with segment replication, the other 20.
That configuration was the cheapest in [earlier runs](opensearch-comparison.md); the other three were not repeated. Each cell gives the total, the compilers' part, and the latencies.

| Workload | Events/s | Convoy | OpenSearch | Withheld, s |
|---|---|---|---|---|
| Reference | 12,000 | 415, 141; 176/420/431 | 1,607, 135; 1,145/7,922/17,859 | 232 |
| Reference | 12,000 | 354, 129; 82/227/441 | 1,393, 138; 449/1,290/3,340 | 10 |
| Reference | 12,000 | 338, 120; 27/20/216 | 1,266, 137; 204/191/1,728 | 1 |
| Client ids; TLS for Convoy | 12,000 | 448, 135; 87/378/682 | 1,607, 131; 900/4,506/15,671 | 60 |
| Bulks of 10 | 1,200 | 2,265, 882; 24/13/194 | 13,875, 1,889; 72/27/1,426 | 7 |
| 2 KB | 4,000 | 1,041, 308; 89/11/231 | 3,018, 543; 217/32/2,486 | 0 |

OpenSearch took every event, but its searches were saturated in the two runs at 1,607 us. Without the compilers, the reference's ratio is 5.2 to 5.6. Convoy's 16 streams cross zones with 200 B per event, and OpenSearch's with 8,300 to 8,500.

On `a472b6b9`, the reference and TLS with client ids ran side by side at 40,000 events/s, on 16 cores each: 337 and 402 us, or 1.19 times. The host withheld 1,470 s, a seventh of the run, and both had a backlog of searches
(214/3,332/1,217 and 807/6,275/2,008). The run with TLS answered only 2,854 of 3,333 searches a second during the load, so the ratio is weak evidence. The pair of an earlier build gave 1.34.

Events of 2 KB at 27,000 a second, 60% of an earlier build's maximum, ran alone with a warm-up of 45 s and 35 s of load: 653 us, of which the seal took 190 with its fixed cost, and latencies of 64/26/313. Only the first 5 s missed a limit, with 185 ms for searches.
