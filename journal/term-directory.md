# A term directory per node

## Problem

A lookup without a time range opened every generation of its streams. Across all streams that cost 152 ms of CPU at 24,000 tiny shards, and
a cold lookup read 263 MB. Visiting the newest shards first does not help by itself, because the default total is exact.

## Options

Prototypes indexed one field with 235 to 295 million (term, segment) pairs over 4,704 segments. *Sparse* shipments have 1.5 events per hour.

| Design | B per sparse event | Build ns per sparse event | Cold pages per lookup |
|---|---|---|---|
| **Leveled sorted runs** | 0.5-1.0 | 338 | 9 |
| Tiered sorted runs | 0.9-2.0 | 227 | 30 |
| Bit-sliced Bloom filters | 1.4 | 60 | 77 |
| Interleaved binary fuse filters | 1.5 | 57 | 90 |

Filters cannot count, so an exact total would open the 48 segments of an average sparse shipment. A directory per stream, built once per region,
saves at most 4 us per event, but takes 2,000 reads instead of 100 for a lookup across all streams (calculated).

## A posting names a shard

The prototype's postings named ranges of sequence numbers. Three units were considered, and only the last was built.

| Unit | Verdict |
|---|---|
| A segment file | Its name validates it, but every flush, merge and sealing indexes the events again, on nine copies |
| The range of one flush | It survives merges. But a value gets a posting per flush instead of per hour, and a merged segment can straddle covered and uncovered ranges |
| **A whole idle shard** | The fewest postings, and one comparison validates it. A late write costs a new scan of the shard |

Scanning again counts only live documents, so counts stay exact after deletions, where the first plan had to ignore them. A summary is valid for
a copy id and a log end. The digest would be the stronger check, but reading it loads the shard, 70,000 times at a start.

A shard that takes writes is not covered. The plan was a table in memory for its flushes. Its memory tail must be searched in any case, so the shard
would still be opened, and the table would save only the term lookups in its segments. Covering tails too means decoding each event once more as it is
applied. That would cost about 2 to 3 us per event over all copies, to save about 2 to 4 us at one search across all streams in a hundred (calculated).

## Reading the clause from the JSON

A compiled query belongs to one mapping, and 400 streams can have 400 of them. The clause is therefore read from the request, and each summary lists the
fields that are no keywords in its shard. The first version took a `term` with `case_insensitive` for an exact one, and counted 8 of 181 matches.
`TermDirectoryTest` found that by comparing 276 requests with a node that has no directory. Any option now excludes a clause.

## Fingerprints

A full key takes about 15 B, too much for a unique value. Shortening every single posting at a merge would also shorten each shipment's first hour,
and every later lookup would open that shard to count it. A key is shortened only once 24 later shards of its stream lack the value.

## The cost of building

The reference job became slower with the first version. It indexed every write index after a flush, and merged after each small batch. SHA-256 was
the suspect, but took 7% of the thread's time, against 60% for merges. The shards of one rollover now share their runs and one merge, and a
write index must be idle for two minutes. With 400 shards of 10,000 events and about four postings per event, indexing went from 5.2 to 2.3 us per
event, in one run each on a busy machine. That includes a cheaper merge heap and the throttling, which were not measured alone. Such young data with
few repeated values takes 15 B per event, because none of its keys is a fingerprint yet.

A cheaper sort of the postings, a reused hasher and fewer allocations later took building from about 460 to 375 ns per posting, which is 2.5 us per event on nine copies (calculated). Merges stayed at 90 ns.

## Erasure

Stale hashes first left a large run after 24 hours of uptime, which each restart began again. The erasure of a copy now asks whether any run has an
outdated summary of its shard, which needs no timer. Deleting the run instead of rewriting it would uncover a week of shards.

## Gain by itself

One stream had 168 unsealed generations of 50,000 events, all in the page cache. These are the node's CPU times per lookup of the 20 newest events, in
three alternating runs on a busy machine, before targets were cached. The bypass is a `should` clause, which itself costs about 100 us more.

| Events per shipment and generation | With the directory, us | Bypassed, us |
|---|---|---|
| 1.5 | 383, 406, 338 | 1,703, 1,672, 1,710 |
| 30 | 479, 311, 318 | 1,735, 1,599, 1,232 |
| 1.5, two generations, about three hits | 106, 101, 101 | 210, 208, 198 |

## Delays and cost

A thread that takes at most half a core indexes a shard once it is flushed and has had no write for four seconds, or for two minutes
if its index has not rolled over. Any later write makes searches open the shard
again until it is indexed anew. That delay doubles each time, up to ten minutes, and is at least 100 s per million operations. Merges and sealing keep a shard covered. The directory is not updated while the disk has less than 256 MiB plus four times the
size of a rewrite free.

These are measured on one node with one stream of 168 generations of 50,000 events, on a busy 32-core AMD EPYC virtual machine. Shipments live for
72 generations. The events have two keyword fields, and each further field with many values adds to both figures.

| Events per shipment and generation | Disk per event | CPU to index an event |
|---|---|---|
| 1.5 | 0.81 B | 0.44 us |
| 30 | 0.10 B | 0.09 us |

```sh
system-tests/src/test/python/term_directory_benchmark.py bin/convoy --events-per-shipment 1.5
```
