# OpenSearch on the whole main job

The goals were set against figures summed from single-cluster measurements: 500 us and 790 bytes per event at best. These
runs measure the job whole: OpenSearch 3.5.0, three clusters of three nodes and the driver on an otherwise idle 32-core AMD
EPYC virtual machine, Temurin 25, commit 820887e. docs/benchmark.md has the method.

```sh
bin/convoy bench --system opensearch-segment --opensearch-home DIR --streams 16 --preload 500000 --rate 18000 \
  --warmup-seconds 70 --seconds 30 --search-seconds 8 --seed 2
```

The 400-stream run used `--generations 0`, because one rollover of its streams takes over two minutes.

## Results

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

## Not measured

The rates were chosen from the summed estimate and were too high, and the time allowed ran out. The third segment run at
18,000 events/s was stopped at its rollover. Uncompressed document replication and compressed segment replication did not
run; in single-cluster measurements the former was best on neither figure, and the latter was not tried. With 400 streams
there is one saturated run and no sustained rate. Document replication may be cheaper there: its summed estimate is 5,200
us per event.
