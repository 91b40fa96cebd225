# Speed on query shapes that nobody tuned

**Problem.** The 73 shapes of `benchmarks/queries` had been tuned one by one, so their ratios said little about other searches.

**Method.** I wrote four batches over three new schemas, scored each before reading a profile, and then fixed its worst shapes. Each figure is one run on four cores of
a machine with a load average above 100, with caches off and 0.15 s of requests per shape. A shape's median varies by a factor of 2 between such runs, so only the means are comparable.
All answers equalled OpenSearch's. A shape is *slower* if it takes over 1.2 times as long and 2 ms more. The triples are unsealed / sealed / sorted.

| Batch | Shapes | Untuned, times OpenSearch's speed | Slower | At the end | Slower |
|---|---|---|---|---|---|
| Orders, on the code before this work | 40, later 42 | 2.5 / 1.2 / 0.9 | 8 / 14 / 16 | 6.1 / 3.6 / 3.5 | 0 / 3 / 4 |
| Security, on the same code | 33 | 5.1 / 2.4 / 1.9 | 1 / 3 / 6 | 9.6 / 4.7 / 5.1 | 0 / 0 / 1 |
| Metrics | 30 | 4.0 / 4.2 / 2.8 | 2 / 2 / 4 | 5.1 / 3.7 / 3.4 | 1 / 2 / 4 |
| Reports, over all three schemas | 28 | 4.0 / 3.4 / 3.0 | 0 / 1 / 1 | 6.0 / 5.0 / 4.5 | 0 / 0 / 0 |

No batch passed untuned, which takes a mean of 4 and no slower shape in every state. The reports' gain is probably noise and a longer warm-up, as only one of them was tuned.
Pooling the pages of sealed columns took the first two batches from 1.7 to 2.2 sealed, and from 1.3 to 2.0 sorted. The rest came from the changes below.

| Cause | Change | Example, ms |
|---|---|---|
| A scan, a large segment and the fetch each ran on one thread | They run in slices once `ScanProgress` predicts enough work | Not measured alone |
| Scores came from Lucene's iterators, per document | `ScoreTree` scores batches; phrases, and constant clauses that a hit needs, select candidates | Scored labels, 14 to 2.7 |
| Patterns were matched in the dictionary of each segment | `PatternSearch` uses the merged terms where they are cached | Fuzzy, 37-67 to 12; `regexp`, 17-25 to 4-6 |
| `composite` computed keys per document, and scanned for every page | Keys by batch, and a window of the first source | Country and hour, 178 to 5-20 |
| Sorts by sparse fields and arrays had no order of values | They use `ValueOrder` too | Sort by products, 21 to 1.4 |
| A collapsed search with fewer groups than `size` has no threshold | It ends once each group of the segment has a better hit | Collapse in sorted files, 42-65 to 1.4 |
| Distinct counts read a sealed term per match | The hashes of a segment's terms are cached | Distinct orders, 143 to 4-8 |
| Shards fetched the hits below `from`, and sent `shard_size` buckets | A read that needs no merge does neither | Not measured alone |

The main job's searches did not change: `SearchBenchmark` took 122-150 us of CPU before and 117-135 us after, in the last four rounds side by side, with equal checksums.

**Found on the way.** `Long.compareUnsigned` compiled to a branch in the range test, which mispredicted on half of all values; sign arithmetic replaced it.
The last page of a `composite` resolved all terms, so its heap was unbounded. `CompositeMemoryTest` now pages a million shipments within 12 MiB.
I dropped a sort by an array from the orders, because OpenSearch's answer was wrong.

**Still slower.** [Column sketches](column-sketches.md) later addressed the second and third.

- Ranking by several frequent words in sealed files takes up to 2.5 times as long as on a force-merged index, whose postings carry score bounds by block.
- A count over three unselective ranges decodes each column: 17-25 ms against 7-11.
- Sorted files have no time order, so a time range beside another dense clause gathers a timestamp per candidate: 8 ms against 2.7. Sorts by sparse fields pay the same.
- A pattern with a leading wildcard reads a dictionary that exceeds the cache on every search.

## Three runs on an idle machine

`10fdf433`, before column sketches, and OpenSearch 3.5.0 alternated three times. Seven groups of shapes ran at once, each with its own node on four of 32 EPYC cores. A shape had 0.5 to 1.5 s of warm-up per state, and
OpenSearch 1.5 times that, since it has two states. Each latency took 0.2 to 0.5 s, and each throughput 5 s. All answers were equal. The 30 playback shapes were written without knowledge of the engine's plans, and this was their first timing.
The reports did not run.

A cell has the geometric mean with its range over Convoy's runs, the number of slower shapes, and the range of the throughput's ratio. For the 73 shapes, that ratio is the geometric mean of three groups.

| Shapes | Caches | Unsealed | Sealed | Sorted |
|---|---|---|---|---|
| Playback, 30 | Off | 4.82 (4.1-5.3); 0; 4.0-4.5 | 4.08 (3.7-4.3); 0; 3.4-4.3 | 2.49 (2.3-2.8); 1; 2.0-2.5 |
| | On | 3.84 (3.5-4.1); 0; 3.5-4.1 | 3.49 (3.3-3.8); 0; 3.5-4.3 | 2.27 (2.1-2.4); 2; 2.2-2.8 |
| The first 73 | Off | 7.28 (6.6-8.1); 0; 7.0-8.1 | 6.28 (5.8-6.5); 0; 7.2-8.4 | 4.66 (4.2-5.0); 1; 5.3-6.2 |
| | On | 7.52 (7.0-8.3); 0; 9.7-11 | 5.84 (5.4-6.3); 0; 8.8-10 | 4.62 (4.3-4.9); 1; 6.7-8.2 |
| Orders, 42 | Off | 5.59 (4.9-6.3); 0; 4.2-5.7 | 5.19 (4.4-5.5); 0; 4.1-5.7 | 4.03 (3.7-4.3); 1; 3.0-3.9 |
| | On | 4.63 (4.2-5.1); 0; 4.0-5.0 | 4.62 (4.3-4.8); 0; 3.8-4.8 | 3.77 (3.3-4.1); 1; 3.0-3.5 |
| Security, 33 | Off | 8.63 (7.8-9.0); 0; 5.9-6.4 | 6.81 (6.3-7.3); 0; 3.6-4.2 | 4.90 (4.3-5.2); 0; 2.6-3.2 |
| | On | 7.59 (7.0-8.1); 0; 5.1-6.1 | 5.90 (5.6-6.2); 0; 4.0-4.9 | 4.60 (4.1-4.9); 0; 2.8-3.3 |
| Metrics, 30 | Off | 4.67 (4.1-5.1); 2; 4.6-5.6 | 4.35 (3.8-4.7); 1; 4.8-6.6 | 3.13 (2.7-3.3); 2; 3.9-4.9 |
| | On | 4.41 (4.0-4.6); 2; 4.3-5.5 | 4.49 (4.2-4.9); 1; 4.8-5.6 | 3.32 (3.1-3.4); 2; 3.6-4.3 |

| Slower shape | State | Convoy and OpenSearch, ms |
|---|---|---|
| Playback: third page of a platform's errors | Sorted | 5.5, 2.7 |
| Playback: edges by pattern, caches on | Sorted | 6.1, 3.6 |
| Range: status, count | Sorted | 4.1, 1.4 |
| Orders: sparse sort | Sorted | 12, 6.1 |
| Metrics: scored labels | Sorted | 9.0, 2.1 |
| Metrics: three thresholds | All | 12-13, 4.8-5.2 |
| Metrics: slow samples | Unsealed | 9.7, 6.7 |

The last five rows are of Convoy's first two runs. [Column sketches](column-sketches.md) were then built for these shapes, so playback is no longer untuned, and this series was not repeated.
