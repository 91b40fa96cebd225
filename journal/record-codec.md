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
| Inline dictionary of edges and templates (chosen) | 32.6 | 42.6 | 885 | Little help for free text |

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

## Not built

- A word dictionary for free text. Each shard would have to learn and hold the vocabulary, and the only text at hand is
  synthetic.
- Templates compiled to a prefilled buffer with variable slots, in place of the byte-by-byte interpreter.
