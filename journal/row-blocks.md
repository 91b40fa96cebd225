# Row blocks

## Problem

A hot segment serves `_source` from its history. A compacted segment has none, and the log's encoding cannot replace it. That encoding
takes 33 B per freight event in any order, and its dictionary keeps the text of deleted documents. A week of history is far larger than
the page cache, so a hit should cost one read, and it should cost microseconds, because a lookup in time order reads 20 blocks.

## Options

| Option | Why it was or was not taken |
|---|---|
| The log's operations, reordered | They gain nothing from a neighbor of the same shipment |
| One column per field for the whole file | A hit needs a read for each field |
| A codec per field, chosen from a sample, with widths for the whole file | The prototype did this, and took about 23 B per event with 1.5 events per shipment. It needs the value ranges before it writes a block |
| Delta or entropy coding within a block | A hit would decode the rows before it. Not built |
| **Integer sequences with random access, encoded block by block in one pass** | Chosen. The same 2.6 million events take 21.9 B by shipment and 27.3 B by time, and a hit takes 5 to 6 us |

A row holds more than its source. `ignore_above`, `coerce` and the date rules can change while an index lives, and a document keeps the
values that it was indexed with. Parsing the source again under the newest mapping would change search results at compaction. Each column
therefore keeps the log's binding, and the writer takes its values from the log's decoder and parses no JSON.

The log's templates were not reused. They split `12.5` into two digit runs of fixed width, so that `9.9` and `10.1` have different templates
and no small difference. The two codecs share the routines for digits, timestamps and hex words.

## What each encoding gains

Each line leaves one encoding out. Figures are measured bytes per row, for 300,000 reference events.

| Encodings | By shipment | By time |
|---|---|---|
| All | 21.65 | 27.31 |
| Without runs | 26.11 | 27.44 |
| With runs, but each sequence only with its own bitmap | 22.72 | 27.38 |
| Without exceptions | 22.30 | 27.84 |
| Without lines | 23.03 | 27.49 |
| With lines, but sequence numbers not predicted from timestamps | 22.82 | 27.31 |

The writer is not told the sort field. It takes the runs of the sequence that gains most from them, and offers those to every sequence of the
same length. Coordinates then become small differences from their shipment's first position.

## Free text

The first version left text without a template to zstd, on the guess that 32 KiB per block would be enough for it. It was not: events of 2 KB took
nearly twice their size in the log. Text is now reduced to word codes first, and a block ends at 16 KiB of them.

| Events | Log, B | zstd alone, B | Word codes, B | Hit, us | Dictionary, KB |
|---|---|---|---|---|---|
| Freight with 2 KB of generated text, 30,000 | 365 | 703 | 393 | 33-71, then 10-19 | 1.3, then 89 |
| Irregular key orders, UUIDs and English sentences, 200,000 by shipment | 88.9 | 71.2 | 59.3 | 22-32, then 18-30 | 23, then 160 |

Generated text still takes 8% more than in the log, which codes words in bits. The larger dictionary takes 0.7 MB of heap, and the first hit in a
cold segment has to read it.

## Measured cost

One thread of a busy 32-core AMD EPYC virtual machine ran three passes. Bytes include the sequence numbers and checksums, and exclude the
dictionary. A hit opens a random block, verifies its checksum and decodes one row.

| Events | Order | In the log, B | Row, B | Dictionary, KB | Encode, us | Verify, us | Hit, us |
|---|---|---|---|---|---|---|---|
| History, 1,000,000 | Shipment | 32.4 | 15.1 | 1.6 | 3.4-3.8 | 1.7-1.8 | 4.7-6.3 |
| | Time | | 27.3 | 1.5 | 2.4-2.8 | 1.0-1.4 | 4.0-4.3 |
| Logs, 300,000 | User | 42.6 | 35.0 | 1.0 | 3.7-4.8 | 1.6-2.4 | 5.9-6.8 |
| | Time | | 35.9 | 1.0 | 3.6-3.7 | 1.3-1.8 | 4.4-5.1 |
| Freight with 2 KB of text, 30,000 | Time | 365 | 393 | 89 | 21-29 | 8-12 | 10-19 |

```sh
./mvnw -q -pl cli -am package -DskipTests
# Arguments: schema or NDJSON file, minimum event bytes, event count, sort fields
java -Xmx5g -XX:+UseParallelGC -cp 'cli/target/test-classes:cli/target/classes:cli/target/lib/*' \
  dev.convoy.cli.bench.RowBenchmark freight 0 300000 shipment_id @timestamp
```
