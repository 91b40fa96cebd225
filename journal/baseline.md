# The baseline, and what changed after it

**The baseline is commit 4b4eff0**, the first at which the main job ran end to end with its restart, pause, bad-input,
client and byte-count tests. docs/benchmark.md has the method. At 30,000 events/s and 2,500 searches/s over 400 streams it
used 141 us and 342 zone and region bytes per event, with p99 of 48 ms to acknowledge, 15 ms to search and 288 ms until
searchable. None of 270,000 answers was wrong.

It then alternated with a3c3082 at 150,000 events/s, seeds 1 to 3:

| | 4b4eff0 | a3c3082 |
|---|---|---|
| CPU per event, us | 120, 111, 110 | 105, 99, 100 |
| CPU per search, us | 977, 880, 790 | 680, 597, 583 |
| Zone and region bytes | 320, 320, 320 | 320, 320, 320 |
| Disk per event and copy, B | 109, 109, 109 | 112, 115, 116 |
| p99 acknowledgement, ms | 1,707, 452, 324 | 127, 95, 90 |
| p99 search, ms | 26,427 (a warm-up backlog), 925, 406 | 203, 185, 112 |
| p99 until searchable, ms | 1,140, 904, 641 | 496, 483, 385 |

The first two pairs shared their host with other work. The changes between the commits were not timed one by one. Some of
the gain per search is idle flushes leaving the search-only phase: the deferred final flush rose from 7 to 12 us per event.

## Garbage collection

With G1's defaults, a searched follower paused for up to 548 ms at 200,000 events/s. The first guess was a leak, since 3-5 GB
remained after collections; those were young collections, and the rest was dead tails in the old generation. The pauses came
from copying live tails between survivor spaces. Three settings then ran side by side on 4-core followers at 150,000 events/s,
two nodes each, with pretouched 8 GB heaps:

| Collector | Pauses | GC threads, share of a core |
|---|---|---|
| G1, 20 ms goal, tenuring threshold 1 (chosen) | 8-27 ms | 3-5% |
| Parallel, 400 MB young generation | 18-51 ms | 17% |
| ZGC | Not recorded | 4-6%, plus unmeasured barriers; no huge pages by default |

## Stalls that a majority did not hide

Acknowledgements stalled for up to 2.4 s on disks of 140 MB/s, and a profile showed log writes waiting up to 499 ms. The likely
cause is that all copies of a hot shard merge at the same moment. Merges now start after a random delay of up to 8 s, and
segments sync every 4 MB. Stalls of 1-2 s still appeared in a few intervals at 200 nodes.

## What is left

Searching is about half of the CPU. In a follower profile from before batch execution, 39% of the search threads' time was
indexing the tail on demand, and 20% was advancing postings. At home, validation and encoding take the most, then flushes; the
replication loop takes about 1 us per event and copy. Indexing once per region and skipping the forwarding hop were not built.

## Other workloads

All nine nodes on one 8-core machine, 16 streams, 20,000 events/s, two runs alternating with the reference on that machine:

| Workload | CPU us per event | Reference | Zone and region B (reference 298) | Disk B (108) |
|---|---|---|---|---|
| UUID ids | 193, 201 | 177, 183 | 712 | 192 |
| Bulks of 10 | 274, 274 | 223, 214 | 368 | 112 |
| HTTP logs | 364, 293 | 172, 168 | 386 | 144 |
| 50 generations, one run | 220 | 164, 186 | 298 | 111 |

Client ids are the worst gap in bytes: about 50 B on each of eight crossings, for 16 B of entropy. The 2 KB runs are missing:
in 4 of these 20 starts a node exited during startup, and its log was not kept. TLS was not measured.

## Against the final build

`4b4eff04` alternated with `775c5891`, from its release archive, on an idle machine of 32 EPYC cores. The new driver ran both, with seeds 1 to 3, and the baseline got a copy of `bin/fixed-heap.options`.

```sh
bin/convoy bench --streams 400 --rate 150000 --preload 300000 --warmup-seconds 40 --seconds 25 --search-seconds 2 --checkout DIRECTORY
```

| Runs in order | `4b4eff04` | `775c5891` |
|---|---|---|
| CPU per event under load, us | 122, -, 115 | 131, 133, 132 |
| Deferred flush | 23, -, 22 | 39, 35, 35 |
| Seal, which the baseline lacks | 4, -, 4 | 90, 88, 88 |
| Total | 149, -, 140 | 260, 255, 254 |
| CPU per search in the 2 s after the load, with background work | 543, -, 549 | 1,090, 1,122, 1,108 |
| Cross-zone bytes | 254, -, 253 | 210, 219, 211 |
| Cross-region bytes | 69, -, 69 | 41, 40, 41 |
| Disk per event and copy at the end, B | 112, -, 113 | 75, 75, 75 |
| p99 acknowledgement, ms | 173, -, 42 | 60, 62, 69 |
| p99 search, ms | 21, -, 15 | 19, 21, 24 |
| p99 until searchable, ms | 286, -, 330 | 318, 352, 390 |
| 400 rollovers, ms | 543, -, 291 | 905, 897, 1,144 |
| Time that the virtual CPUs waited for the host, s | 75, 34, 17 | 6, 13, 21 |

The baseline's second run has no result: one of its nodes was silent for 5 s during the final flush, which then failed. Its load had taken 17.4 to 20.0 cores, like the other two. It was not repeated.
In the other five runs no request failed, and none of 712,500 answers each was wrong.

**The final build takes more CPU than the baseline on this job:** 1.1 times under load, and 1.8 times in all. It sends a fifth fewer bytes and keeps a third less on disk. A run of 25 s with a rollover charges the fixed cost of 400 generations
and their seal to few events; with 60 s and a larger preload, the total is [205 to 214 us](steady-state.md#the-main-job-from-the-release-archive). The gap under load was not profiled.
