# The record codec

## Problem

An event crosses a zone or region boundary eight times, and the goal for all crossings is 400 B. With 400 streams most
records hold one to three events, so a codec cannot depend on batches. Nine copies index each event, and a search fetches
20 sources at random positions. The same bytes should serve the wire, the log and `_source`.

## Options

Bytes per event in one-event records, all measured.

| Option | Freight (370 B) | Logs (380 B) | 2 KB of text | Drawback |
|---|---|---|---|---|
| zstd per record (early prototype) | 282 | | | |
| One zstd stream per connection (early prototype) | 85-94 | | | Recompressed at each hop; no random access |
| Columns in a zstd stream (early prototype) | 65 | | | Reaches 37 only at 10,000 events per batch |
| zstd with a trained 16 KB dictionary | 81 | 93 | 812 | Needs training; each copy still parses JSON (about 3 us for a Jackson tree) |
| Inline dictionary of edges and templates (chosen) | 32.6 | 42.6 | 885 | Little help for free text, until words were added |

The entropy of a freight event is 24.6 B (calculated). The codec was written before the logs schema was looked at, and
its encoding was not tuned afterwards. Every shard learns its own dictionary, up to 7 KB for freight: over 400 Zipf shards
that raises the mean to 37.4 B after 500,000 events and to 35.7 B after 1,000,000.

Two parts of the first plan were dropped on paper:

- **One skeleton per document layout.** Optional fields and arrays multiply layouts. A graph of the text between two
  fields grows with pairs of fields instead, and a choice with only one option costs no bit.
- **Varints and a template id per value** add up to about 50 B (estimated). Fixed-width bit fields, with the digit counts
  in the template, also let numbers, ids and sentences share one mechanism and keep spellings such as `1.50` exact.

## Validation without a parser

The primary follows the dictionary's edges through the source with byte comparisons. Known edges do not make a valid
document: `a` then `b` and `b` then `a` combine into a duplicate key. So the shortcut takes only edge sequences that
Jackson and the mapping have accepted before, and a mutation test compares both paths. The 67 rows of the accepted and
rejected test tables were also sent to OpenSearch 3.5: it indexed the same values and rejected the same documents, one of
them with another error type.

## CPU

CPU us per event in three runs. The machine was shared, with a load average of 20-90 on 32 cores, so only the two sides of
one row compare.

| Change | Case | Before | After |
|---|---|---|---|
| Share entries between shards; flat hash tables | Encode, 400 shards | 9.4, 9.8, 9.8 | 6.1, 5.8, 6.3 |
| | Decode values, 400 shards | 6.7, 3.1, 3.9 | 2.2, 2.6, 3.3 |
| | Encode, 1 shard | 3.9, 3.9, 3.7 | 3.6, 3.6, 4.0 |
| Decode numbers and timestamps without their text | Decode values, 1 shard | 1.43, 1.70, 1.55 | 1.10, 1.25, 1.24 |
| Pool zstd contexts | Decode values, 2 KB | 23.8, 24.4, 23.7 | 8.9, 8.5, 8.5 |
| | Encode, 2 KB | 64, 65, 66 | 49, 50, 48 |
| Stop deriving templates for long values that never repeat | Encode, 2 KB | 49, 50, 48 | 23, 24, 22 |

The wrong guess was that digit conversion would dominate. With many shards the profile showed cache misses on each shard's
private dictionary. Encoding still misses its goal of 2 us: it takes about 3 us on one shard. With 400 shards the final code
measured 7.6-8.6 us, at the same time as the 5.8-6.3 us of the first row; the cause of that difference was not found.

## Free text

2 KB events were the worst variant: 691 us, 7,868 B on the network and 1,544 B on disk. Their text is 240 words, Zipf over
20,000, or 10.1 bits each. An event's entropy is therefore 329 B, and eight crossings are 2,630 B (calculated); zstd needed
885 B. A copy has to look up one term id per word and write one posting, about 10 ns or 2.5 us per event if the tables stay in
the cache (estimated). It took 33-47 us, two thirds of them to decompress, tokenize and hash.

A script compared encodings on chunks of 1,680 characters. Bytes per chunk, definitions included, except for the trained
dictionary, which was also trained on the first chunks for free:

| Text | Chunks | zstd | zstd, trained 64 KB dictionary | **Words between whitespace** | Words and punctuation apart |
|---|---|---|---|---|---|
| The generator's | 10,000 | 875 | 704 | 353 | 353 |
| English: the JDK's comments | 10,120 | 767 | 475 | 517 | 517 |
| Debian changelogs | 10,120 | 810 | 749 | 754 | 737 |
| Java source | 10,120 | 678 | 563 | 585 | 553 |
| Translated manual pages | 2,827 | 946 | 928 | 782 | 787 |
| Stack traces from a profile of Maven | 2,170 | 535 | 296 | 370 | 354 |
| Consecutive lines of dpkg's log | 359 | 381 | 374 | 482 | 602 |

On real text the trained dictionary is mostly as small or smaller, which the generator's text hides. Words were chosen for
CPU: a tail caches each word's term ids, so only new words are tokenized. Splitting at whitespace is safe for the standard
analyzer in any script, and splitting at punctuation gains little. Logs that repeat within an event lose, so the encoder
tries both ways on one value in 32 and falls back to zstd.

`EngineBenchmark --streams 1 --text-file`, before and after, with the tighter [segments](segment-format.md). CPU is one copy's
apply and flush in its best round, on a busy machine; it is not resolved for the small samples. The design was chosen on the same
texts; the last two were first used after it was finished.

| Text | Event bytes | Events | Log, B | Disk, B | CPU, us |
|---|---|---|---|---|---|
| The generator's, 16 streams, with merges | 2,048 | 200,000 | 884 to 380 | 1,534 to 989 | 33-37 to 19-20 |
| English | 2,048 | 15,686 | 808 to 567 | 1,564 to 1,301 | 30 to 23 |
| Changelogs | 2,048 | 20,000 | 904 to 782 | 1,619 to 1,475 | 48 to 31 |
| Java source | 2,048 | 20,000 | 726 to 632 | 1,301 to 1,202 | 32 to 20 |
| Translated manual pages | 2,048 | 3,272 | 984 to 800 | 1,799 to 1,629 | 54 to 27 |
| Stack traces | 2,048 | 2,169 | 582 to 422 | 954 to 781 | 25 to 13 |
| Maven's debug log | 2,048 | 707 | 536 to 497 | 1,155 to 1,103 | |
| dpkg's log, nearly all within the learning phase | 2,048 | 360 | **453 to 548** | **1,257 to 1,331** | |
| English | 520 | 100,000 | 190 to 95 | 330 to 227 | 5.7 to 5.5 |
| Maven's debug log | 520 | 7,814 | 194 to 129 | 323 to 249 | 8.0 to 5.9 |
| dpkg's log | 520 | 3,979 | 196 to 107 | 342 to 243 | |
| English manual pages | 2,048 | 20,000 | 827 to 594 | 1,510 to 1,240 | 25 to 18 |
| Python source | 2,048 | 16,472 | 708 to 696 | 1,341 to 1,340 | 34 to 27 |

Three regions at 20,000 events/s on a quiet machine took 423 us, 3,430 B on the network and 962 B on disk (`9647d96`, one run).
Acknowledgements had a p99 of 159 ms and a maximum of 234 ms, where they had stalled for 3 s. The cause of those stalls was not
isolated: that commit writes far fewer bytes, and also spreads uploads and validates without the applier's lock.

Each change on the generator's text:

| Change | Gain |
|---|---|
| Words, and the tail's cache of their terms | Apply 21-24 to 11-13 us; disk 1,534 to 1,067 B |
| Separate loops for the cache's loads, and no branch in the document frequency | Apply 11.4-13.3 to 10.0-11.0 us |
| Inverting in batches of tokens, so that cache misses overlap (`605edf1`, reverted) | None: flush 6.3-7.0 to 7.2-7.6 us, merges unchanged |
| Prefetching the encoder's lookups | Encode 42-53 to 22-25 us; zstd took 16-20 |
| Prefetching and copying whole words to rebuild a source | 14-18 to 9-11 us; zstd took 7-8 |
| Compressing the dictionary in each segment | Disk 1,067 to 1,053 B. Uncompressed, it had cancelled the whole gain on Java source |

So the primary and each fetched hit pay a little more, and nine copies much less. The wrong guess was that a copy would approach
its 2.5 us. The profile is flat and consists of cache misses: each of a shard's tables is 80-200 KB and is cold at every batch.
A flush of 4,400 events also sorts and writes 20,000 terms, and a kilobyte per event.

Dropping positions would save about 240 B (calculated), and was rejected on paper: a phrase of two frequent words would
decode and analyze most sources, at 10-20 us each.

## Client ids

A random UUID adds 16 B to an entropy of 24.6 B. Eight crossings are then 325 B, and forwarding to the primary 27 B more
(calculated). Measured are 468-472 B: the record has 50 B in place of 41, the forwarded JSON 54, and the id goes to two or three
generations, because the benchmark always runs within ten minutes of a rollover. 400 B would need records within 15% of their
entropy and a forwarded form as small. CPU has no single cause either: about 0.6 us per copy for one more unique term, and a
lookup per generation. Hashing is 4% of each.

## Not built

- Word codes that are ranked again as frequencies change, and replacing the words of a full vocabulary.
- An entropy coder for variables. The 7 B between a freight event and its entropy are spread over twenty fields.
- Templates compiled to a prefilled buffer with variable slots, in place of the byte-by-byte interpreter.

## The dictionary and its measured cost

The primary parses each source once and encodes it against a dictionary that the shard's log defines inline. These bytes
are replicated, followed and stored unchanged. Other copies index from them without parsing JSON.

| Dictionary entry | Holds | An event stores |
|---|---|---|
| Column | The fields that a value is indexed into | Nothing |
| Edge | The keys and punctuation between two columns | Which edge follows; nothing while there is only one |
| Template | A value's text, with digit runs, hex runs and timestamps as variables | Which template, and the variables' bits |
| Word | A run of free text between whitespace, once it has occurred twice | A code of 5 to 19 bits, in strings of 48 bytes to 32 KiB |

Per shard, edges and templates are limited to 512 KiB and words to 448 KiB. Text that they do not cover is stored with its
operation, and from 256 bytes on it is compressed with zstd. A field stops using words while zstd alone is smaller. An `_id` that is a lowercase UUID, lowercase hex or unpadded URL-safe Base64 is
stored as the bytes that it spells. `Operation`, `Dictionary`, `DocumentEncoder` and `WordSequence` in `dev.convoy.index.document`
specify the bytes.

Measured per event on one-event records, with the dictionary's definitions and without the record header (about 8 B). CPU
is the range of three runs on one thread of a 32-core AMD EPYC virtual machine that other work kept busy.

| Events | JSON | Encoded | Validate and encode | Decode values | Rebuild source |
|---|---|---|---|---|---|
| Freight, 1 shard, 300,000 events | 370 B | 32.6 B | 2.9-3.1 us | 0.9 us | 1.1-1.2 us |
| Freight, 400 interleaved shards, 500,000 events | 370 B | 37.4 B | 7.6-8.6 us | 2.3-3.2 us | 2.2-3.0 us |
| Logs, 1 shard, 300,000 events | 380 B | 42.6 B | 4.3-4.8 us | 1.0-1.1 us | 1.4-1.5 us |
| Freight with free text, 1 shard, 30,000 events | 2,054 B | 365 B | 20-27 us | 5.8-9.1 us | 6.2-10.1 us |

```
./mvnw -q -pl cli -am package -DskipTests
# Arguments: schema, minimum event bytes, shard count, event count
java -Xmx3g -XX:+UseParallelGC -cp 'cli/target/test-classes:cli/target/classes:cli/target/lib/*' \
  dev.convoy.cli.bench.CodecBenchmark freight 0 400 500000
```
