# Storing wide values once, and pooling sealed arrays

## Problem

The [search indexes](search-indexes.md) added 8 to 13 B per sealed event, which is $1,200 to $2,000 a month. Sealed files were still slow on random reads, and a rebuilt column of
4 million ordinals took 198 ms in every request.

Both had one cause. The only cache of sealed data was the block cache, which had 15 MB on a 3 GiB heap. A rebuilt column did not fit, so columns had to be stored, and a stored block was evicted before its
next read. Meanwhile the [page pool](page-pool.md) had 768 MB, and served only hot segments.

A keyword was stored three times: in the rows, the postings and a column. A byte per event costs as much as 17 us of CPU, and rebuilding a value takes 0.02 to 0.1 us. A column of
2 B therefore pays only if its generation would otherwise rebuild it a thousand times (calculated).

## Design

`PooledArray` keeps any array of 4,096 elements or more in the pool, as fields of one width, so a random read is one load. A stored page is loaded once its misses have cost more than the load, and
three times that if the pool is full. One scan, as by a compaction, evicts nothing. A derived page passes through the eviction queue four times. An array above a quarter of the pool stays out of it.

With that, a generation omits what its postings or rows already hold. B per event, each change by itself, in one shard of 2.7 million reference events and of 2.6 million of the history workload:

| | Reference, time order | Reference, sorted | History, time order | History, sorted |
|---|---|---|---|---|
| 43a9ebe2 | 57.2 | 46.0 | 56.3 | 38.2 |
| With the search indexes | 66.7 | 54.1 | 69.6 | 46.0 |
| Wide geo points from the rows | -5.5 | -5.5 | -5.5 | -5.5 |
| Ordinals above 12 bits from the postings | -3.9 | 0 | -7.7 | 0 |
| Ordinals of 9 to 12 bits too | -2.6 | -0.3 | -2.6 | -0.3 |
| Sequence numbers from the rows | -1.5 | -2.7 | -1.5 | -2.8 |
| **Result** | **53.2** | **45.6** | **52.3** | **37.4** |

Ordinals were also omitted only up to 2^22 values. At the target rate, two thirds of the events are in larger generations (calculated), so the limit is now 2^24.

## What it costs

The first search that needs an omitted column rebuilds it. Thread CPU in ms on 1.8 million reference events in time order, with an empty pool, the least of ten runs on a busy machine:

| Search | Stored | Rebuilt |
|---|---|---|
| `terms` of 50,000 vehicles, with a metric | 28 | 101 |
| `terms` of 300 depots, with a metric | 18 | 44 |
| Count in a box of one degree | 11 | 41 |
| `geo_bounds` of all events | 39 | 215-265 |

Without a pool, `match` of a frequent word in a sorted file took 30 ms against 12, because ties read their sequence numbers from scattered rows. A node whose searches range over more than its pool pays such costs again and again.

## What the pool gains

Single runs on four cores of a busy machine, with equal answers.

| | Before | After |
|---|---|---|
| Reference mix on two sealed generations, us per search in the last three rounds | 375-410 | 265-358 |
| The same, sorted by shipment | 801-891 | 435-478 |
| Distinct sessions, sealed, ms | 198 | 10 |
| Local days, sorted, ms | 8.5 | 0.9 |
| Distance, sorted, ms | 7.2 | 3.2 |
| Exact words, sorted, ms | 31 | 14-33 |
| 70 shapes on which nothing was tuned, sealed and sorted, times OpenSearch's speed | 1.66, 1.27 | 2.16, 1.99 |

The first two rows include the cheaper fetch of rows: the lengths of literals are decoded at once, and skipped rows are counted by shape. A profile had given those 12% and 7% of a scattered fetch.
The block cache also took the half percent of the heap that [block checksums](cold-hot-segments.md) freed. Neither gain was measured by itself.

With the search engine's changes of the same day, one run on a busy machine gave 4.7 times OpenSearch's speed sealed and 3.4 sorted on the 73 tuned shapes, and 4.0 and 3.0 on 75 others. In sorted files, a time range with
another clause still gathers a timestamp per candidate, at 10 ns each, and `collapse` into fewer groups than `size` reads every rank.

## Not built

| Option | Reason |
|---|---|
| A budget of bytes per file | Choosing the narrowest columns needs every field's merged term count first, which is a further pass. With a limit of one byte, each column is cheap anyway |
| Numbers from the rows, -3.8 B | An average over a cold week would read 27 B per event in place of 0.6 |
| Value orders built on first use, -1.5 B, or -4 B sorted | Sorting needs 8 B of heap per value in a search, and counts by rank would be fast only while pooled |
| Points in the order of their cells, without a column | Calculated: 3.8 B more than the rows alone |
| Ordinals in place of identifiers in the rows, -3 B | Each hit would read two more term blocks |
| Literals without zstd | zstd is a sixth of a scattered fetch, but it is used only where it saves an eighth of the literals |

## Wrong guesses

- The first pool loaded a derived page after a third of its blocks had missed. One count in a small box then decoded every row, in 125 ms. Only scans now load that early.
- With equal treatment in a full pool, `match_all` on a sorted file took 82 ms, until 85,000 reads of rows had paid for its sequence numbers.
- Pooling the codes of scaled points left a third of a geo aggregation in their decoding. The pool holds the decoded points.
