# Segments: Lucene's codec or an own format

## Problem

Nine copies index every event and the whole job has 100 us per event, which leaves about 6 us per copy. Earlier
experiments put `IndexWriter` at 10-14 us, and `addIndexes` at 4-5 us with minimal fields and no sort or merges. Lucene
also writes over a dozen files per segment, each needing an fsync, and stores a keyword's terms twice.

## Options

`EngineBenchmark`: the same 6M encoded records over 400 streams, every field, sorted by descending timestamp, a durable
commit per 32,768 events, merge factor 6. Process CPU per event in the rounds after the first, decoding (about 1.6 us)
included. The machine was shared. Its load average was about 18 for the last row and 40-90 for the others, which
overstates the gap somewhat.

| Option | CPU, us | Disk, B |
|---|---|---|
| `IndexWriter`, sources in stored fields | 39.7-41.3 | 210, without history |
| `IndexWriter`, no sources | 33.3-33.5 | 88 + 34 of history |
| Tail columns through `SortingCodecReader` and `addIndexes`; no geo tree | 12.6-13.4 | 79 + 34 |
| **Own format, history included** | 4.5-4.9 | 107 |

On 2 KB text events `IndexWriter` took 272 us (one round) and 668 + 892 B; the own format 56-58 us and 1,598 B.
The three alternatives remain in the benchmark as `LuceneCopy`.

Stored fields cost 6-8 us and 122 B on top of a history that followers need anyway, so sources come from history.

## Why the own format is cheap

- One primitive: blocks of 128 bit-packed differences with random access. Postings, ordinals, numbers and offsets all
  use it, so there are no skip lists.
- A field is processed as flat arrays: a counting sort by document, then one by term. No call per value is virtual.
- Postings and doc values share one dictionary. That made it affordable to keep both for every keyword, so no field
  loses sorting or aggregations, as it would have with the minimal Lucene layout.
- The geo index is a permutation in Z-order (about 2.5 B per point by calculation; Lucene's tree measured 9 B).
- A flush is a merge with one source, so there is one writer. A flush costs 0.9-1.2 us per event, a merge about 0.8 us.

The price: a merge holds a whole column in the heap, which caps segments; dense postings are larger than delta-coded
ones; there are no impacts for skipping by score; and the format needs its own tests. These compare every posting, norm
and value with an `IndexWriter` index and run `CheckIndex` on every leaf.

## One file and no commit point

History and columns share a file that is named by its range. Merges join only adjacent ranges, so the directory listing
determines the commit. A flush is one file and two fsyncs; opening reads no file. In return a merge copies history,
which is a third of the bytes, and the object store receives it again.

The first version renamed the file and synced every directory at open, in case a crash had come between the two. That
took 377-1,034 us per shard on a busy disk. Now the temporary name is removed only after the directory's fsync, so its
presence tells when a sync is needed: 24 us per shard.

Deletions are a bit set over sequence numbers, so a flush or merge never translates deletions that arrive while it
runs. A merge drops only documents whose deletion is itself flushed; otherwise a crash would reopen at a state that is
no prefix of the log.

## Structures per field

Bytes per freight event in flushed segments of up to 4 MB, 110.8 in all:

| History | Four identifiers | Five small keywords | Location | Three floats | Message | Other numbers | Offsets, trailer |
|---|---|---|---|---|---|---|---|
| 35.1 | 31.4 | 11.0 | 10.5 | 7.2 | 6.8 | 6.2 | 2.6 |

An explicit id was stored twice, in history and as a term. Only lookups by id read that term, so it is now five bytes of
the id's SHA-256, and a match is confirmed in history (`1223cda`). With UUIDs on 16 streams, disk fell from 184 to 154 B. Packing
the ids in the log is a separate gain. A faster hash would let a client choose ids that collide.

## Tighter packing

The logs schema and client ids missed 120 B. `2ad6afe` made three general changes. Bytes per event with 16 streams; the total is
measured, and its split is calculated from the sizes of the arrays:

| | Freight | Logs | Client ids | 2 KB |
|---|---|---|---|---|
| Before | 102.5 | 139.9 | 132.8 | 1,053 |
| Ascending blocks as differences from a line: dense postings, offsets, the ranges of unique terms | -4.5 | -11 | -5.5 | -60 |
| Floats and doubles with few decimal places as integers | -4 | -5 | -4 | -4 |
| Suffixes of 14 or more hexadecimal or Base64 characters in 4 to 6 bits each | | -14 | | |
| After | 94.0 | 109.9 | 123.3 | 989 |

Flushes and merges cost 0.3 us more on logs, and no measurable time on freight events. The line was expected to slow searches,
as it adds a multiplication to each read. In three concurrent runs of `SearchBenchmark` on a busy machine, the best rounds took
94-116 us before and 88-110 us after, with equal checksums.

History alone cannot be smaller than the entropy: 25 B for freight, 41 B with ids, and 32 B for logs (calculated).
The index of ids still takes 11 B, where a minimal perfect hash with a filter would take 4. Two ways to close the last 3 B were
rejected. A hash of four bytes would send one in nine new ids to history on a shard of 500 million events. Omitting the ids'
ordinals, 2.3 B, would need a second merge path.

## Deleted sources are not compacted

The design called for dropping a deleted document's source once no lease needs it. A merge could replace the operation by
a stub and keep the record's checksum, which preserves digests and retry detection. The obstacle is knowing when:

- After a region failover, the follower that is ahead exports its tail, and followers hold no leases.
- A rollback indexes the shared prefix again from sequence number 0. Where a deletion lies past the fork, it needs the
  deleted source.
- A fork lies below every lease if an operator promotes a follower whose lease has expired.

A safe bound would have to be agreed by all regions and logged. That protocol was not built. A dead version costs its
encoded operation, about 35 B for a freight event, and streams are deleted by retention.

## Opening reads only the trailer

One node with 1,250 shards in 1,665 files, 2.8 GB, restarted after SIGKILL with its segments evicted from the page cache:

| | Read from disk | Until green |
|---|---|---|
| Before, two runs | 2,523 MB | 7.0, 7.3 s |
| After (`6bce053`), two runs | 55 MB | 5.4, 5.3 s |
| Before, nothing evicted | 0 | 4.8 s |

Opening verified each history's offsets, about 2% of a file. The larger cause was not in the code: a fault in a mapping
reads the device's readahead window, 8 MB on that disk. Loading the last 32 KB explicitly avoids the fault. The two changes
were not measured apart. The live heap was 40 MB in all runs.
