# The memory tail

## Problem

A bulk gives most shards one to three events, and a follower's copy is searched about once per 72 events. Each search
must see everything applied, and a node has hundreds of tails, so each is cold in the CPU caches whenever it is touched.

Figures are process CPU per event from `EngineBenchmark` (6M events, 400 streams), in the three rounds after the first.
Compared versions ran at the same time on a loaded machine; differences under 0.3 us are not resolved.

## Tail or Lucene refresh

Lucene, refreshing on demand but at most once per nominal second, took 46-49 us. The tail, with a new snapshot for
every search, took 7.3-7.9 us in its first version (`baab1ca`).

## Design

- **Apply only copies bytes** (0.2-0.3 us). Columns are built when a snapshot or flush needs them. Building them in one
  pass at flush costs 3.8-4.0 us in all, against 5.4-5.8 us in steps of 72 events, so unsearched copies gain 1.6 us.
- **Arrays are append-only**, so a snapshot is their lengths and readers take no lock.
- **No postings.** A term lookup is a hash probe and a scan of two-byte ids, four per word. Postings chains would add a
  cache miss per term to every append. The scan was 0.6% of a follower's Java samples in a three-region run. After 16
  scans a view inverts the column, so prefix queries are not quadratic.

## Changes, each against its predecessor

| Change | Searched: before | after | Not searched: before | after |
|---|---|---|---|---|
| ASCII tokenizer in place of `StandardAnalyzer` | 7.3-7.9 | 7.1-7.5 | 5.4-6.5 | 5.0-5.8 |
| Terms of up to 15 bytes as two words, resolved in batches | 7.1-7.5 | 6.3-6.9 | 5.0-5.8 | 4.5-4.9 (with the next) |
| Load each batch's slots and keys first, so misses overlap | 6.3-6.9 | 6.0-6.9 | | |
| Transparent huge pages | 6.3-6.7 | 5.7-6.4 | | |
| Parallel collector in place of G1 (not adopted) | 5.7-6.4 | 5.7-6.7 | | |
| Arrays of 1, 2, 4 or 8 bytes per element: heap 393 to 267 B per event | 5.4-5.7 | 5.1-5.9 | | |
| One scatter in place of the counting sort for single-valued fields (dropped) | 5.1-5.9 | 5.4-5.8 | | |

The decoder became faster between the fifth and sixth rows. Hash lookups were 36% of the first profile. Overlapping the
misses gained far less than the tenfold that was expected: 0.3-0.5 us of indexing time. The profile is now flat, with no
method above 7%: about a quarter each in term resolution, decoding and writing the segment, and an eighth in apply.

## Long text

2 KB events were the worst variant of the main job. A profile showed 240 tokens per event, each paying for a mispredicted
loop in the tokenizer, three array appends and eleven passes in the segment writer. `1fe4982` finds word boundaries with bit
masks, stores documents and positions per run of tokens, and scatters tokens straight into postings. The versions ran at the
same time (`--events 100000 --streams 2 --event-bytes 2048`); the three best of six rounds:

| Version | us per event | Tail heap, B |
|---|---|---|
| Before | 37.5-40.8 | 3,901 |
| After | 31.2-33.4 | 2,517 |
| After, with a loop of its own for long texts in place of the shared batch (dropped) | 33.3-38.0 | 2,515 |

Resolving long texts without any prefetching was worse still: 22% of the profile was in the probe. The guess that one
text keeps its hash table in the cache was wrong. Merges did not get cheaper. With 16 streams and a snapshot per 72 events,
the cost fell from 55-75 to 47-48 us.

## No gain on freight events

The same changes, and sorting short runs of terms without allocating, left freight events at 3.2-4.6 us (before: 2.7-5.3) and
cut the tail from 260 to 249 B. Formatting eight digits at once, scanning for escapes by words and prefetching only keys
with a matching hash gave 2.2-2.4 us of indexing against 1.9-2.2, and were dropped. Decoding is probably bound by its chain
of dependent loads through the dictionary's objects; a flat table was not built.

## Mistakes

- Starting a scan at the term's id, since ids are in order of first appearance. Sorting a document's values breaks
  that. `CheckIndex` found it.
- Reporting the heap that a tail uses. An unindexed tail is about a sixth of an indexed one, so one wildcard search could
  multiply a full budget. Tails now report what they will need.
- Sizing a tail by its log bytes. A megabyte of repeated words compresses to almost nothing, and every copy would have
  run out of heap at flush. Large operations now carry their source length.
- Followers showed young collections of 50-500 ms, with about 2 GB of tails, which are allocated young and live for
  minutes. Narrow arrays removed a third of the bytes. Off-heap tails would remove the rest and were not built.

## Client ids

A primary looks up every explicit id. `ShardWriter.prepare` in wall time per event, 16 streams, 3M UUIDs, one run each
on an overloaded machine:

| Lookup | us |
|---|---|
| Through a search snapshot, which indexes every field | 23.5 |
| Through a second indexer for ids only | 15.7 |
| With a Bloom filter per segment (1.6 B per event) | 10.7 |

Part of the first gain is work that moves to the flush. The second indexer also keeps lookups from waiting for a flush.

## Writers of idle primaries

A primary opened its writer at the first write and kept it until its term ended. Generations that were rolled over therefore
kept a private dictionary and pinned their decoder. That is a few tens of KB for freight events, and went unnoticed in runs of minutes.
With a vocabulary it is over 1 MB per shard (calculated), and 400 hourly streams would have added 400 MB an hour to a cluster's heaps.
It was found by reading, not by a test.

A writer is now released after 15-30 s without use, once its records are applied. The protocol's idle state could not be the
trigger, because checking a retried id opens a writer and logs nothing. With the interval set to 5 ms, the tests of node
failures, retries and tail recovery passed.

## When operations are applied and indexed

| Step | When | Work |
|---|---|---|
| Apply | On commit; on a backup that nobody searches, up to 100 ms later | Appends the record's bytes to the tail. The operation is searchable from here on |
| Index | At the next search or flush; on a follower, a search replica or a copy searched in the last 30 s, also every 256 operations, before they become visible | Decodes the new operations into the tail's columns |
| Flush | At 32,768 operations or 24 MB of heap (less on heaps under 5 GB), when all tails exceed the node's budget, when the shard is idle, or to trim the log | Writes one segment |

- Flushes use up to a tenth of the heap, and merges and compactions three quarters of that. A small heap means smaller files.
- A record is never split. One that consists of tiny array values needs about 20 times its source size to flush.

| Cause | Effect |
|---|---|
| A corrupt or missing file, or a record that cannot be decoded | The copy is [set aside and rebuilt](../docs/damage.md) |
| A full disk | Retried until there is space |
| Another I/O error | Retried every second. After a minute the copy is set aside, and the node keeps running |

## Measured cost of the engine

Process CPU per event and copy, including garbage collection, flushes and merges, on a shared and heavily loaded 32-vCPU
AMD EPYC virtual machine. Ranges cover the rounds after the first. "Searched" takes a snapshot per 72 events, as a
follower's copy does in the main job. Disk includes history.

| Workload | Options | Not searched, us | Searched, us | Disk, B | Tail heap, B |
|---|---|---|---|---|---|
| Freight, 400 streams, 6M events | | 3.3-4.0 | 3.9-4.1 | 98 | 256 |
| Freight, 16 streams | `--streams 16` | | 3.4-3.7 | 92 | 249 |
| UUIDs as ids | `--client-ids --events 4000000` | | 4.7-5.3 | 128 | 335 |
| Logs | `--schema logs --events 4000000` | | 5.1-5.6 | 113 | 336 |
| 2 KB events, mostly text | `--event-bytes 2048 --streams 16 --events 200000` | | 19-20 | 989 | 2,308 |

Merges take 0.2 us in the first row, and about 1.6 us in a shard of more than 1.2M events (extrapolated).

With 25,000 idle shards of one segment each (`--events 30000 --streams 1 --rounds 1 --idle-shards 25000`; the shards
are hard links to one cached file), no shard holds a thread or file descriptor:

| Step | Time per shard, us | Heap per shard afterwards, KB | Mappings per shard |
|---|---|---|---|
| Open | 24 | 0.6 | 0 |
| Map, as a node does at start | 39 | 6.0 | 1 |
| First and second term lookup | 23 and 3 | 7.7 | 1 |
| First source fetch | 115 | 18.7, of which 11 are softly referenced | 1 |

```sh
./mvnw -pl cli -am package -DskipTests
java -Xms6g -Xmx6g -XX:ActiveProcessorCount=4 -XX:+UseTransparentHugePages --enable-native-access=ALL-UNNAMED \
  -cp 'cli/target/test-classes:cli/target/classes:cli/target/lib/*' \
  dev.convoy.cli.bench.engine.EngineBenchmark --events-per-snapshot 72
```

`--text-file FILE` takes the text of `--event-bytes` from a file; real text gains less from the word dictionary than the
generator's ([figures](record-codec.md#free-text)). `--lucene INDEX_WRITER`, `STORED_SOURCES` or `ADD_INDEXES` runs the same records through Lucene's own segments.
