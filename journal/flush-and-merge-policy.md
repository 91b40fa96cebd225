# Flush size, merge policy and idle shards

## Flush size and merge factor

Each level of merging costs about 0.8 us per event on nine copies. Larger tails avoid levels, but take heap, and
searches scan them. `EngineBenchmark --streams 16 --events-per-snapshot 72`, us per event in three rounds after a
warm-up; searches themselves are not included:

| Operations per flush | Sources per merge | Total | Merges |
|---|---|---|---|
| 8,192 | 6 | 5.4-5.8 | 1.6-1.7 |
| **32,768** | **6** | 4.5-4.7 | 0.8 |
| 131,072 | 6 | 3.9-4.2 | 0.3 |
| 32,768 | 4 | 5.1-5.2 | 1.3-1.4 |
| 32,768 | 10 | 4.3-4.4 | 0.5-0.6 |

Smaller tails were expected to index faster, because of their smaller hash tables. They did not: 2.5-2.8 us in every row.

Four hundred half-full tails take 1.7 GB at 32,768 operations and would take 7 GB at 131,072, which is too much for
0.5 us. Six sources give segments of 3.5, 20 and 120 MB. Ten would stop at 35 MB, since the next level exceeds the size
limit, and a large shard would have over three times as many segments to search.

A merge must grow its largest source fivefold. That bounds rewrites even when the heap budget or idleness causes small
flushes between large ones, where a policy with fixed size levels either stalls or rewrites large segments repeatedly.

## Syncing large files

On real disks, one fsync of a merged segment delayed the write-ahead log's fsync, and acknowledgements stalled for
0.5-2.4 s. Segment output now syncs every 4 MB, which is just above a normal flush. This change was not measured alone.

## Bursts of flushes

Flushes were blamed for the latency at a rollover. On one node with 400 streams at 70,000 events/s, they took 1% of the CPU
in the five seconds after it, while p99 acknowledgement rose from 32-97 to 716 ms (with a profiler attached) and the JIT
compiler's time doubled. Rolled-over shards flush 15 to 60 s later; p99 was then 33-58 ms.

Trimming the log does flush hundreds of tails at once. With the log limited to five files, p99 per 5 s was 18-130 ms.
Flushing one tail per tick instead gave 29-176 ms (one run each, on a loaded machine), and was dropped.

## Idle shards

The first limit was 2,048 loaded shards. A search over 50 generations of 400 streams would have cycled through it, at
430-750 us per reload on a loaded machine, against 3-5 us for a lookup in a mapped shard. Most of an idle shard's heap
turned out to be its record decoder (11 of 19 KB), which only source fetches need. So the decoder is held softly, a
segment repeats the mapping outside it, and the limit counts what the kernel limits: mappings.

Mappings are reference-counted and closed explicitly. Leaving them to the collector would be simpler, but deleted files
would keep their disk space until an old-generation collection.
