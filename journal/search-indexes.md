# Value orders, impacts and whole columns

## Problem

On 43a9ebe2, counting a numeric range or ranking a frequent word took 30 to 100 times as long as in OpenSearch 3.5. Both visited every document, because only wide
integers had a value index and text had no impacts. Sealed files also omitted wide columns, so a search read them from the rows, and `index.sort.field` made a time range scan
all timestamps. The budget was 10 B more per sealed reference event, with no more CPU for the reference job.

Everything below is behind `Capability.SEARCH_INDEXES`. The classes of 43a9ebe2 read hot and sealed files written below that level with the same hash of all postings, values and sources,
and refuse version 2 with `UnsupportedFormatException`.

## Bytes

2.7 million reference events in one shard, in B per event. Each line is the size of the sections that the addition changes.

| Addition | Sealed, time order | Used by |
|---|---|---|
| Before | 57.2 | |
| Geo points as a column of scaled coordinates | +5.51 | Boxes, distances and grids |
| Ordinals of up to 18.5 bits instead of 12 (customer, vehicle) | +3.90 | `terms`, sorts and filters on candidates |
| Value orders of numbers | +1.52 | Counts by rank, selective ranges, sorts |
| One bitmap for all fields with the same documents | -1.5 | |
| Impacts and an index of the postings | below +0.05 | Ranking |
| **Result** | **66.7** | |
| Rejected: value orders that list the documents of every rank (calculated) | about +2.8 | A range in the middle of the ranks is usually dense, and is scanned. Its count needs only the ranks |
| Rejected: ordinals of 19 to 20 bits (shipment, sensor; calculated) | about +4 | They stay derived from the postings |

Keeping everything would have cost about 19 B (calculated). A sorted file also has the order of `@timestamp`, at 2.77 B.

| B per event, before and after | Hot | Time order | Sorted |
|---|---|---|---|
| Reference freight | 90.7, 92.8 | 57.2, 66.7 | 46.0, 54.1 |
| History, 2.6 million events | 88.2, 90.3 | 56.3, 69.6 | 38.2, 46.1 |
| Logs of the query comparison | 132.5, 134.5 | 79.3, 83.7 | 77.0, 85.0 |

**The history workload now misses the goals of [sealed-segments](sealed-segments.md)**, 60 B and 45 B. It has fewer shipments and sensors than the reference workload, so all four identifier
columns are narrow enough to be stored. The limit was chosen on the reference workload, and this was measured afterwards. [Storing wide values once](values-stored-once.md) has since removed those columns and that of the points.

Flushes and merges took 2.43 us per event before and 2.51 us after. Sealing took 8.39 and 8.35 us, so no addition's cost was resolved by itself. In its profile, value orders have 1.2%,
the cells of points 1.7%, and all column values 3.3%.

## Searches

Median ms of single short runs of `benchmarks/queries`, on four cores of a busy machine. Differences below 1.5 times are not resolved. Each cell has unsealed, sealed and sorted.
"After" includes the [block engine](block-engine.md).

| Shape | Before | After | OpenSearch, unsealed and sealed | Mechanism |
|---|---|---|---|---|
| Frequent word | 172, 200, 200 | 3.1, 2.8, 3.2 | 3.0, 2.3 | Blocks whose impacts cannot reach the queue are skipped |
| Query string | 59, 78, 80 | 6.4, 8.5, 9.0 | 7.4, 6.9 | The same, for several terms |
| Filtered words | 41, 49, 75 | 8.6, 9.9, 18 | 13, 12 | The same |
| Phrase | 76, 85, 170 | 11, 27, 22 | 19 | The rarest term gives the candidates |
| Count of slow requests | 64, 33, 43 | 0.26, 0.34, 0.44 | 1.3, 0.8 | The difference of two ranks |
| Count of a range or a term | 218, 413, 383 | 2.0, 2.1, 1.8 | 4.6, 3.4 | Bits from the value order |
| Sort by a long | 5.6, 6.0, 6.3 | 0.27, 0.28, 0.49 | | The value order |
| Count in a box | 4.7, 5.2, 5.4 | 3.1, 3.1, 4.9 | 3.6, 2.2 | The geo column |
| Time range, sorted only | 82 | 1.7 | 2.0 | The order of `@timestamp` |

Over the 24 shapes that these formats serve, the geometric mean of OpenSearch's time divided by Convoy's was:

| Step | Unsealed | Sealed | Sorted |
|---|---|---|---|
| The new files and the block engine, without code that reads the additions | 1.43 | 0.56 | 0.27 |
| Ranges by rank, geo and phrase clauses, pruning by score | 2.83 | 1.16 | 0.96 |
| Best hits first, bounds of sequence numbers, a cache of its own for columns | 3.43 | 2.35 | 1.61 |

The mechanisms of one step were not measured apart. All answers equalled OpenSearch's.

The reference mix on two sealed generations of 900,000 events (`SearchBenchmark` with a compaction added, three rounds) took 291-322 us of CPU per search before and 260-304 us after, with equal
checksums. Shipment lookups took 201-214 and 204-232 us, the dashboard 1,634-1,875 and 801-956 us, and the search of notes 239-257 and 263-298 us.
Sorted by shipment, the mix took 483-709 and 573-628 us, and lookups 126-162 and 112-121 us. Only the nearby events were slower in every round: 2,861-3,932 and 4,069-4,566 us.

## One file per generation

Text postings were the reason for splitting a generation, because the writer held them in the heap. `TextMerger` streams them from the hot segments, so a generation of up to 1 GiB of sources is one file.
Other columns are still built one field at a time in the heap.

The guess that one file is always faster was wrong. Six files had acted as a coarse index of sequence numbers. With one, a term query in the default order went from 0.74 to 17 ms, and `search_after` in a sorted
file from 46 to 209 ms. Searching a file in slices from its oldest documents, and storing the smallest sequence numbers, brought the latter to 1.4 ms.

## What limits it now

- A random read of a sealed column is a system call, a copy and a checksum for 1,024 values, about 1.5 to 2 us. That is why sorted files lose on filters and geo shapes.
- Phrases in sealed files decode Rice codes, and evict their own blocks from the cache.
- Probing postings is about 45% of a query string. Dense terms have no bitmaps.
- Sloppy phrases and scored multi-term clauses are not pruned.
- The Vector API was not tried, because it needs an incubator flag in every launcher and in the ahead-of-time cache.
