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
