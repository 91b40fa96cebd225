# OpenSearch on the whole main job

The goals were set against figures summed from single-cluster measurements: 500 us and 790 bytes per event at best. These
runs measure the job whole: OpenSearch 3.5.0, three clusters of three nodes and the driver on an otherwise idle 32-core AMD
EPYC virtual machine, Temurin 25, commit 820887e. docs/benchmark.md has the method.

```sh
bin/convoy bench --system opensearch-segment --opensearch-home DIR --streams 16 --preload 500000 --rate 18000 \
  --warmup-seconds 70 --seconds 30 --search-seconds 8 --seed 2
```

The 400-stream run used `--generations 0`, because one rollover of its streams takes over two minutes.

## First runs

Every row is one measured run. No run had a wrong answer or a failed request; 869,295 searches were checked.

| Streams | Replication | Offered/s | Events/s | Searches/s | CPU us/event | CPU us/search | Zone B | Region B | Disk B/copy |
|---|---|---|---|---|---|---|---|---|---|
| 16 | Segment | 30,000 | 26,285 | 1,353 | 1,084 | 3,982 | 10,036 | 816 | 434 |
| 16 | Segment | 18,000 | 17,986 | 1,357 | 1,322 | 3,289 | 9,256 | 811 | 448 |
| 16 | Segment | 18,000 | 17,952 | 1,263 | 1,381 | 3,617 | 9,434 | 812 | 441 |
| 16 | Document, compressed | 18,000 | 17,390 | 1,130 | 1,637 | 5,119 | 780 | 127 | 246 |
| 16 | Document, compressed | 18,000 | 17,423 | 1,166 | 1,641 | 4,392 | 785 | 129 | 247 |
| 16 | Document, compressed | 18,000 | 19,465 | 1,331 | 1,447 | 3,568 | 780 | 128 | 246 |
| 400 | Segment | 3,000 | 1,906 | 244 | 12,999 | 16,165 | 9,054 | 726 | 533 |

Latencies of the same runs, in milliseconds:

| Streams | Replication | Offered/s | Ack p50 / p99 | Search p50 / p99 | Visibility p50 / p99 | Rollover |
|---|---|---|---|---|---|---|
| 16 | Segment | 30,000 | 690 / 5,231 | 43,418 / 53,150 | 10,355 / 31,490 | 17,664 |
| 16 | Segment | 18,000 | 52 / 775 | 16 / 3,596 | 1,227 / 6,095 | 10,277 |
| 16 | Segment | 18,000 | 61 / 996 | 10 / 5,112 | 1,174 / 8,987 | 13,646 |
| 16 | Document, compressed | 18,000 | 8,987 / 10,560 | 19,366 / 26,067 | 4,223 / 11,428 | 12,215 |
| 16 | Document, compressed | 18,000 | 11,682 / 13,206 | 20,955 / 26,952 | 4,612 / 14,385 | 11,361 |
| 16 | Document, compressed | 18,000 | 5,673 / 7,406 | 15,245 / 18,891 | 3,582 / 10,215 | 10,218 |
| 400 | Segment | 3,000 | 40,567 / 44,663 | 6 / 1,195 | 30,655 / 33,751 | 147,123 |

Visibility probes time out at 30 s, so values above that are lower bounds.

## Reading them

- **Best figures with 16 streams:** 1,084 us per event (with 62% of the search share), 907 bytes per event, 3,289 us per
  search and 246 bytes on disk. CPU and bytes come from different configurations.
- Only segment replication at 18,000 events/s kept up, and only until the rollover. The other runs were saturated: their
  latencies measure a backlog, and the one rate above the offer is a backlog draining.
- A rollover in a 30 s run weighs 120 times more than an hourly one. In one 5 s interval before it, three segment runs at
  18,000 events/s used 20.0 to 20.9 cores, or 1,110 to 1,170 us per event, with p99 acknowledgement of 83 to 96 ms and p99
  search of 17 to 28 ms. These are the fairer latencies.
- CPU is twice the summed estimate. That estimate sent each bulk to one stream; here a bulk touches all 16. JIT compilation
  in nine JVMs that are two minutes old may also contribute. Neither cause was isolated.
- CPU per search includes the background work of all nine nodes, which dominates at 250 searches/s. One saturated shard
  measured 1,100 to 2,000 us; prefer that as the peer's best.

## All four configurations

Later runs omit the rollover, which favours OpenSearch. Each row is one run of 20 s after 50-70 s of warm-up. None had a
wrong answer. Latencies are p99 in ms; those of saturated runs (*) measure a backlog.

| Streams | Replication | Offered/s | Events/s | CPU us/event | Zone + region B | Disk B | Ack | Search | Visibility |
|---|---|---|---|---|---|---|---|---|---|
| 16 | Segment | 14,000 | 13,958 | 1,384 | 10,790 | 442 | 119 | 22 | 2,411 |
| 16 | Segment | 14,000 | 14,083 | 1,546 | 11,160 | 439 | 539 | 388 | 3,473 |
| 16 | Segment | 14,000 | 13,973 | 1,239 | 11,457 | 373 | 77 | 21 | 2,191 |
| 16 | Segment * | 16,000 | 15,758 | 1,594 | 9,816 | 435 | 707 | 8,626 | 11,289 |
| 16 | Segment, compressed | 16,000 | 15,999 | 1,622 | 6,234 | 461 | 238 | 135 | 6,668 |
| 16 | Document | 16,000 | 16,193 | 1,610 | 5,094 | 245 | 666 | 374 | 2,525 |
| 400 | Segment | 1,000 | 1,002 | 22,649 | 13,405 | 796 | 630 | 60 | over 30,000 |
| 400 | Document, compressed * | 3,000 | 1,886 | 13,829 | 2,024 | 397 | 46,334 | 64 | 18,448 |
| 400 | Document * | 4,000 | 1,006 | 28,881 | 5,332 | 563 | 75,104 | 179 | 5,894 |

JIT compilation is 1.2-2.5 of 17-29 cores, so it does not explain the gap to the summed estimate. The guess that document
replication is cheaper with 400 streams was wrong. One hour of 3.6M events cost 3,847 us per search at 5,500 searches/s, after
only 30 s of warm-up. Further runs follow below.

## The driver was part of the latency

At 12,500 searches/s, a search backlog from the warm-up took over 80 s to drain at 14,300 searches/s with half of the cores
idle. CPU by thread showed the driver's one read thread 80% busy. A recording on a loaded machine also showed young
collections of 61-165 ms in the driver. More threads and ZGC, changed together, took p99 search with 16 streams from 93 ms
(c53783e) to 10 ms (20e805e, with pretouched heaps as well). Search latencies and the maximum recorded before f675c62 include
this error. The price is 16 us of driver CPU per event instead of 11; it was not reduced. The emulator takes 3.5 us.

Cold JVMs at 280,000 events/s built a backlog of 10 s that outlasted the warm-up, so its first half is now a ramp.

## Convoy and the baseline

150,000 events/s, seeds 1 to 3. The two commits ran in separate series, not alternately. The baseline's driver got the same
threads and collector, but no ramp. "Withheld" is the time that the virtual CPUs waited for the host.

| Commit | Streams | CPU us/event | p99 ack | p99 search | p99 visibility | Withheld, % |
|---|---|---|---|---|---|---|
| f3e0a85 | 16 | 97.9, 94.8, 101.4 | 55, 58, 79 | 22, 16, 41 | 223, 225, 257 | 7, 6, 10 |
| f3e0a85 | 400 | 99.5, 92.3, 97.0 | 170, 70, 77 | 51, 15, 21 | 282, 213, 223 | 11, 3, 5 |
| 4b4eff0 | 16 | 129, 151, 120 | 323, 1,660, 43 | 935, 1,201, 36 | 1,178, 1,518, 324 | 9, 0, 1 |
| 4b4eff0 | 400 | 122, 161, 122 | 347, 2,078, 170 | 118, 682, 69 | 534, 1,281, 363 | 7, 0, 2 |

The baseline's second runs were slow, like the OpenSearch run that followed them, with no CPU withheld; the cause is unknown.
Its earlier runs in baseline.md took 110-120 us, so take 120 as its figure.

Before tuning (c53783e), the variants cost: logs 310 us per event; client ids 709 B on the network and 200 B on disk; bulks of
10, 220 us; 2 KB events 768 us, with 30,000 events/s not sustained. [Earlier measurements](earlier-measurements.md) has the later figures.

## What was left at f3e0a85

- **Acknowledgement, 50 ms.** p50 is 17-32 ms. With 400 streams, the interval with the rollover has a p99 of 97-266 ms, and
  the others 37-137 ms, mostly 37-60 in the two quieter runs. The driver's own wake-ups are 3-7 ms late at p99, so scheduling
  delay is a likely part. With under 1% withheld, 20e805e reached 34 ms with 16 streams, and af40b7e 68 ms with 400 at 170,000
  events/s. That commit has no run on so quiet a host.
- **CPU per search, 300 us.** It fell from 487 (c53783e) to 362 (af40b7e) and 316. Of that, 240 us are on the HTTP threads,
  which also execute short searches and pay for the sockets, and 40 us on the search pool.
- **300,000 events/s.** At 260,000 the system takes 91 us per event, or 23.5 cores, and the driver and emulator 3.3. By thread:
  follower search and HTTP 6.6 cores, shard workers 5.1, flushes 3.6, merges 1.9, GC 1.3, home HTTP 0.9, JIT 0.9, transport 0.9,
  replication 1.0. The goal would need about 31 cores in all (extrapolated). 280,000 was not sustained in one run on 12ae38c,
  with 17% of the CPU time withheld.
- **Client ids** miss the byte goals by 68 B and 18 B. **2 KB events** spend 5.1 of 14 cores in the shard workers; their
  stalls came with idle cores, probably from the one disk that twelve processes share.

## More runs of OpenSearch

Commit 2b37338, no rollover, 20 s after 45-50 s of warm-up. No run had a wrong answer or a failed request. Latencies are p99
in ms, and * marks a backlog. "Withheld" was under 3% unless given; it covers the two or three runs of one batch.

| Streams | Replication | Offered/s | Events/s | CPU us/event | Zone + region B | Disk B | Ack | Search | Visibility |
|---|---|---|---|---|---|---|---|---|---|
| 16 | Document | 14,000 | 14,144 | 1,875 | 5,096 | 250 | 720 | 655 | 5,313 |
| 16 | Document | 14,000 | 14,177 | 1,884 | 5,089 | 250 | 838 | 359 | 6,918 |
| 16 | Segment, compressed | 14,000 | 14,137 | 1,723 | 5,312 | 402 | 300 | 173 | 3,865 |
| 16 | Segment, compressed *, 12% withheld | 14,000 | 14,243 | 1,776 | 4,240 | 432 | 1,402 | 8,249 | 22,676 |
| 400 | Segment | 1,000 | 943 | 25,614 | 14,470 | 752 | 718 | 97 | over 30,000 |
| 400 | Segment, compressed | 1,000 | 995 | 24,234 | 5,305 | 782 | 667 | 563 | over 30,000 |
| 400 | Segment, compressed * | 1,000 | 1,393 | 17,687 | 3,571 | 755 | 9,380 | 3,230 | 29,082 |
| 400 | Document | 1,000 | 1,004 | 28,919 | 6,005 | 668 | 778 | 171 | 12,780 |
| 400 | Document, 4% withheld | 1,000 | | | | 698 | | | |
| 400 | Document, compressed | 1,000 | 996 | 28,160 | 2,467 | 674 | 923 | 138 | 10,773 |
| 400 | Document, compressed | 1,000 | 1,001 | 27,081 | 2,885 | 705 | 2,435 | 75 | 12,984 |

None improved a best value. With 400 streams OpenSearch occupies 22-30 cores at 1,000 events/s, so its CPU per event is
mostly a fixed cost divided by the rate. One run reported no rates, probably because a request for the transport counters
outlasted the measured period. With the last series below, each configuration has three runs or more.

## The variants

OpenSearch, 16 streams, one run each, as above. The host withheld 12-29% of the CPU time in the document runs, so only
their bytes are meaningful. It withheld 10% over the segment run with 2 KB events and the failed run below.

| Workload | Replication | Offered/s | Events/s | CPU us/event | Zone + region B | Disk B | Ack | Search | Visibility |
|---|---|---|---|---|---|---|---|---|---|
| Logs | Segment | 14,000 | 14,018 | 1,350 | 11,351 | 415 | 107 | 24 | 2,018 |
| Client ids | Segment | 14,000 | 13,991 | 1,337 | 11,313 | 444 | 130 | 27 | 1,664 |
| Bulks of 10 | Segment | 2,000 | 2,001 | 11,101 | 16,016 | 353 | 73 | 19 | 1,663 |
| 2 KB | Segment | 7,000 | 6,973 | 3,275 | 58,662 | 3,099 | 346 | 64 | 3,740 |
| Logs | Document, compressed * | 12,000 | 8,233 | 2,487 | 1,045 | 294 | 22,905 | 26,133 | 19,186 |
| Client ids | Document, compressed * | 12,000 | 8,530 | 2,609 | 1,302 | 298 | 23,298 | 25,395 | 19,628 |
| Bulks of 10 | Document, compressed | 2,000 | 2,026 | 11,849 | 3,912 | 287 | 1,479 | 840 | 15,925 |
| 2 KB | Document, compressed * | 5,000 | 3,919 | 6,602 | 8,670 | 1,905 | 14,410 | 749 | 20,742 |

With 50 generations, the segment run was still rolling over at the timeout of 340 s. TLS was not run: the conda-forge
package has no security plugin.

Convoy, 54d9e36, 16 streams, `--preload 100000 --warmup-seconds 40 --seconds 20 --node-jvm-option=-Xmx1500m`, with a rollover.
Seeds 1 to 3 ran at the same time on 10 cores each and shared a disk. At most 4% was withheld, and no answer was wrong.

| Workload | CPU us/event | Deferred flush | p99 ack | p99 search | p99 visibility |
|---|---|---|---|---|---|
| Reference | 109, 108, 104 | 13-15 | 32, 31, 27 | 8, 7, 7 | 194, 195, 199 |
| TLS | 124, 126, 128 | 14-15 | 49, 40, 43 | 23, 17, 20 | 198, 198, 197 |
| Client ids | 138, 139, 140 | 18-19 | 65, 86, 69 | 12, 22, 59 | 200, 194, 238 |
| Logs | 156, 155, 159 | 20-21 | 75, 116, 73 | 90, 110, 35 | 302, 261, 756 |
| 50 generations | 190, 185, 179 | 27-28 | 85, 157, 56 | 81, 208, 67 | 562, 227, 208 |
| Bulks of 10 | 192, 196, 196 | 15-16 | 78, 103, 83 | 91, 190, 239 | 232, 370, 349 |
| 2 KB, 10,000 events/s | 589, 583, 593 | 67-72 | 534, 611, 528 | 21, 21, 25 | 403, 444, 699 |

Alone on the machine, 9647d96 took 20,000 events/s of 2 KB at 423 us each (37 more deferred), 3,430 B on the network and 962 B
on disk, with a p99 acknowledgement of 159 ms. One pair of runs with 400 streams at 150,000 events/s took 2b37338 to 9647d96
from 95 to 83 us per event, 110 to 101 B on disk, 39 to 31 ms to acknowledge and 12 to 7 ms to search.

## Final runs

f1da308 and the baseline alternated, seeds 1 to 3, with 0-3% withheld. No answer was wrong and no request failed.

| Run | Events/s | CPU us/event | Deferred flush | p99 ack | p99 search | p99 visibility |
|---|---|---|---|---|---|---|
| 4b4eff0, 400 streams | 150,000 | 120, 125, 122 | 12, 11, 12 | 275, 152, 132 | 98, 144, 70 | 332, 594, 420 |
| 400 streams | 150,000 | 87, 95, 96 | 14, 15, 15 | 37, 48, 55 | 8, 9, 11 | 225, 200, 217 |
| 16 streams | 150,000 | 87, 87, 98 | 4, 4, 5 | 29, 29, 46 | 6, 6, 9 | 198, 204, 217 |
| Killed node, 400 streams | 180,000 | 98, 98 | 15, 16 | 58, 55 | 19, 21 | 520, 424 |
| Whole load, 400 streams | 300,643 | 88 | 10 | 1,420 | 1,645 | 1,027 |

- Killed node: `--preload 300000 --warmup-seconds 40 --seconds 30 --kill-node --restart-after-seconds 5`. The 5 s p99s of
  search were 10, 9, 21, 30, 12, 13 and 8, 14, 45, 29, 10, 8 ms.
- CPU per search was 274.7 and 300.2 us, with `--streams 1 --preload 3600000 --rate 1000 --search-rate 20000 --no-rollover
  --warmup-seconds 25 --seconds 5`.

A second machine of that size alternated the two commits with 16 streams, with 1-6% withheld and no wrong answer:

| Commit | CPU us/event | Deferred flush | p99 ack | p99 search | p99 visibility |
|---|---|---|---|---|---|
| 4b4eff0 | 119, 118, 112 | 3, 3, 2 | 254, 71, 63 | 193, 21, 17 | 425, 285, 299 |
| f1da308 | 93, 94, 95 | 3, 4, 3 | 25, 28, 30 | 5, 7, 6 | 199, 210, 198 |

The last series had no failed request, but its saved output was cut before `wrong_answers`, so its answers count as unchecked:

| Run, 400 streams | Events/s | CPU us/event | Deferred flush | p99 ack | p99 search | p99 visibility |
|---|---|---|---|---|---|---|
| No fault, `--preload 300000 --warmup-seconds 40` | 170,000 | 91, 90, 88 | 15, 16, 15 | 45, 39, 40 | 10, 9, 9 | 326, 200, 205 |
| Killed node; the worst 5 s p99 of search was 39 ms | 180,000 | 103 | 16 | 60 | 25 | 515 |
| OpenSearch, compressed segments; 5,813 B per event | 955 | 23,899 | 2,144 | 1,520 | 1,026 | over 30,000 |

Its run for CPU per search gave 292.4 us.

## What is left of the missed goals

- **Acknowledgement, 50 ms.** p50 is 14-18 ms. With 400 streams the 5 s of the rollover have a p99 of 50-90 ms and the others
  25-54 ms. One of six runs at 150,000 to 170,000 events/s missed the goal, with 55 ms.
- **CPU per event with deferred flushes, 100 us.** Cores by thread with 400 streams: follower HTTP and search 4.3-4.7, shard
  workers 2.3-2.5, flushes 1.5-1.7, replication 1.0-1.1, home transport 0.7-0.8, follower JIT 0.6, home HTTP 0.4-0.5 and follower
  merges 0.4. The baseline spent 7.8-8.4 on follower HTTP and search. A rollover in a 30 s run overstates the flushes.
- **The whole load** takes 26.4 cores and the driver 3.0, before the emulator: follower search and HTTP 8.0, shard workers 5.5,
  flushes 4.5, merges 1.6. Rates between 180,000 and 300,000 were not run on this commit; 260,000 was sustained earlier.
- **Client ids** miss the byte goals by 70 B and 17 B. **2 KB events** spend 1.9 of 8.5 cores each in shard workers and
  flushes, and 1.5 in merges.

## The peer loses hits of a sort

`OpenSearchDifferentialTest` failed in some runs with a fixed seed. For a descending sort on a sparse date and then a unique serial, with `track_total_hits: 50`, OpenSearch gave hit 40
no date and the serial 524, and hit 41 the serial 1372. No order allows both, whereas Convoy continued with 501. The likely cause is its skipping of documents after the 50th, which depends on
its segments. The test now takes the expected hits from the same request with `track_total_hits: true`, and everything else from the original request.
