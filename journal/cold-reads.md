# Cold reads

## Problem

A node's history is about fifty times its page cache. Lookups in it read pages that are rarely needed again, and those compete with the
newest hour. Sealed files were first read with plain positional reads, on the assumption that these fetch only their own pages. They do not: the
kernel reads ahead from the second adjacent page on. In a file of 1 GiB, with a `read_ahead_kb` of 8,192, 15,000 random accesses gave these
measured bytes per access.

| Adjacent blocks of 2 KB | Default | `POSIX_FADV_RANDOM` |
|---|---|---|
| 1 | 5,953 | 5,830 |
| 2 | 15,080 | 7,651 |
| 4 | 47,490 | 11,123 |

## Options

| Option | Why it was or was not taken |
|---|---|
| Direct I/O | The JDK has it, but a repeated aggregation would read each small block from the disk, even with free memory |
| Release a page directly after its read | The next block often starts in the same page |
| `RWF_DONTCACHE` | It needs a very recent kernel |
| **Turn read-ahead off, detect scans, and release a missed range after 16,384 further misses** | Chosen. A range that misses twice stays cached. It needs five system calls through the foreign function API |

## Measurements

One real node with a 3 GiB heap held 20 million history events, in 6 streams of 168 generations that were sorted by shipment. Its files were evicted,
and it served 15,000 lookups of the newest 20 events of distinct old shipments. Then the files were evicted again for each of the last two columns.

| Reads | Runs | KB per lookup | Page cache afterwards, MB | KB per lookup, evicted every 300 | An average over all events, MB |
|---|---|---|---|---|---|
| Without any advice | 3 | 28.0-28.1 | 410-412 | 57 | 73 |
| A scan is any sequence of reads that spans 16 KiB | 3 | 24.2-24.4 | 238-243 | 73-74 | 41 |
| **A scan has read 16 KiB** | 1 | 20.8 | 126 | 51 | 41 |

The first detector was worse than none on a cold cache. In a small file, three random reads often ascend within its tolerated gaps.
The machine had free memory, so these runs show the footprint of cold reads, but not an eviction of the newest hour.

A lookup read about 2.4 blocks in each generation with a hit, and one page in each run of the term directory. Over 600 shipments, drawn evenly from
distinct (stream, shipment) pairs, that made 10.5 reads of sealed files on average and 42 at p99, where the hits lie in 17 generations. The first key of each row
block could replace the read of the sort field's terms. That would take about 7 B of heap per block, or 500 MB for 9 billion events (calculated), so it was not built.

Prefetching a lookup's further shards made no resolvable difference on this fast and shared disk. With it, p99 was 6, 26 and 28 ms, and without it
21, 22 and 23 ms. A disk with a longer latency has to decide that.
