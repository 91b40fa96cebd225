# Bit sets, flat aggregations, slices and the result cache

## Problem

Convoy was tuned for lookups. On 46 ordinary shapes, a review of 43a9ebe2 measured 0.42 times OpenSearch 3.5's speed unsealed and 0.53 times sealed
(six cores of a busy 2.1 GHz Xeon). `terms: host > avg` reads 4 bytes per document, which is about 6 ns with verification and decoding there, and took 114 ns.
Instructions were the limit, not memory:

| Shape and ratio | Cause, by share of samples |
|---|---|
| Range or term, 0.02 | `should` and `must_not` used Lucene's iterators per document |
| `terms: service`, `date: hourly`, 0.04 | They scanned, although document frequencies and block bounds give the counts |
| Keyword sort, 0.03-0.06 | One collector call per match |
| `terms: path > sum`, 0.10 | A string and a bucket object per term and segment: 73% |
| Distinct values, 0.13-0.30 | Each request merged all dictionaries: 63% |

The review's prototypes gained, each by itself on the shapes that it targets: flat aggregations 4.6-4.8 times, a result cache 3.1-4.0, bit-set filters 5.2-5.4,
filtering hits by the queue's threshold up to 2.7, three threads per aggregation 1.8, and block decoding alone only 1.0-1.2.

## Design

**Matching.** A compiled query becomes a `Filter` tree once per mapping. A conjunction whose cheapest clause has fewer than a fifth of the documents still
filters a list of candidates, so lookups take the path that they took before. Anything denser works on windows of 1,024 to 16,384 bits, and chooses
between a clause's bits and its filter in each window.

**Matches are recorded** as a range, a list or a bit set, at most one bit per document. Aggregations then know their input's size before they allocate, can read it
several times, and can split it among threads. Evaluating the query in each pass would repeat phrases and wildcards.

**A bucket is an integer.** `parent * keyCount + key` indexes an array if that has few slots per document, and a hash table does otherwise. The prototype had flat forms
for common cases and fell back to bucket objects for arrays, `missing`, `min_doc_count: 0` and most orders. Two engines would have doubled every new aggregation, so
all cases run on batches, and the objects survive only as the tests' `ReferenceAggregator`. The wire format is unchanged.

**Deferred children.** Below a `terms` that drops buckets, sub-aggregations run in a second pass over the kept ones. If their state grows with the documents, the
pass takes as many buckets as fit a quarter of the search budget, and keeps only their serialized results. That is why nested `terms` no longer get 429.

**Keys of terms.**

| Option | Why not |
|---|---|
| An ordinal map per set of segments, as in the prototype | It took 0.6 s, again after each flush, and in every request while a tail had documents |
| The same map for old segments, and lookups of other terms in those segments | A merge invalidates it, and a new term costs a lookup per segment |
| One growing hash table per field | Shared mutable state, and ids that are not in term order |
| **A sorted copy of the terms, and a per-search merge of the other terms that the matches use** | Chosen. It stays valid through flushes and merges, and is replaced once searches have spent half the cost of a rebuild |

**Exact sums** split each double into two integer multiples of powers of two, chosen from the column's bounds, and add those as longs. Bits below both go to the former
exact accumulator. Summing a segment's decimal codes would be faster, but their scale differs by segment, so the answer would depend on the layout.

**Percentiles** count in an array over the high bits, but only after a sample has proved that the result drops the lower ones. The prototype guessed, and needed a second pass when it was wrong.

**Slices** start only on cores that are idle by two measures: running searches, and the process's other CPU time over 200 ms. They take parts of 32,768 matches, or whole
shards, from a shared counter, and the searching thread never waits for one that has not started.

**The result cache** keys on the `Filter` tree, in which dates are resolved, and on the time range clipped to the shard. Keying on the JSON without the range would
have to find that clause a second time, and would be wrong for `now` elsewhere in the query.

**Hits** are refused by *ranks*: longs that order documents as a sort key does. The prototype converted the queue's threshold into the column's encoding, which has to
handle every mix of types. Instead, the first document that the queue refuses teaches the collector its rank. That costs a few extra hits per segment, and extends to
ties, earlier pages, collapsed groups and distances without any conversion.

## Shapes that it was not tuned to

After the review's shapes passed, I wrote 14 others (`mixed:` in `shapes.py`). On their first run, unsealed, the geometric mean was 2.4 times OpenSearch's speed, against 5.1 for
the tuned ones, and four were slower. Each created a hit, or ran Lucene's iterators, per match:

| Shape | First run, ms | OpenSearch | Change |
|---|---|---|---|
| Collapse into fewer groups than `size` | 363 | 22 | A limit per group, and an end once every group has one |
| Two of three `should` clauses | 129 | 48 | One bit set per count |
| Nearest points | 95 | 13 | Ranks of distances, with a test of the latitude first |
| A sort key with 12 values, then time | 39 | 20 | Ranks of the second key |

Expect more such gaps in shapes that nobody has tried. OpenSearch's answer to the nearest points was wrong, 3.7 km for 163 m, unless it counted all matches.

## The main job's searches

`SearchBenchmark` with 1.5 million events, 7c4828c5 and 8262b1d7 side by side, in us of thread CPU for the last two rounds. The checksums of all responses were equal.
The later commit also has the page pool and the new value indexes, so this shows that nothing regressed, and not what this engine gains by itself.

| | Mix | Shipment | Vehicle | Depot | Cold chain | Notes | Nearby | Dashboard |
|---|---|---|---|---|---|---|---|---|
| Before | 147, 155 | 77, 80 | 39, 41 | 133, 140 | 255, 259 | 153, 155 | 488, 494 | 1,094, 1,307 |
| After | 102, 111 | 52, 56 | 32, 34 | 112, 126 | 156, 166 | 134, 156 | 304, 328 | 702, 824 |

What is left has no peak. Of that time, matching and counting take 40%, aggregating 14%, fetching 14%, compiling 10% and parsing 5%; the top method, at 20%, is where loads from the page pool miss the CPU cache.
Within compiling, no method of Convoy's has a tenth. Through HTTP, the socket write alone is 17% of a search. A cache of compiled plans would save at most the 10%, and only for repeated
literals, so I did not build it. The JSON is still compiled to Lucene's queries before it becomes a `Filter`, and `TermLookup` still reads the JSON.

## Result

[Query shapes](../docs/performance.md#query-shapes) has the ratios. They include the new column formats and value indexes, and the engine before was not measured on these 73 shapes.
By itself, the result cache took a timeline by type from 6.0 to 3.1 ms, and hourly percentiles from 2.1 to 0.83 ms. The gain of slices was not measured by itself.

[Fresh shapes](fresh-shapes.md) has the later changes, and the shapes that are still slower than OpenSearch.

## What failed

- Splitting doubles by adding a large constant and reading the raw bits took 0.41 ns per value and step, and 0.92 ns for the remainder: C2 does not vectorize moves between doubles and longs.
  Multiplying and casting is vectorized, at 0.15 ns. One fused scalar loop took 1.75 ns, against 0.79 ns for the scatter alone, so the kernels stay separate loops over a batch.
- The Vector API is not used. Conversions, divisions and extremes already take 0.05-0.2 ns per value as plain loops, and the scatters that remain (0.3-0.8 ns) have conflicts between lanes.
- A hash table for 60 cities by 200,000 customers spent its time on cache misses and on growing. Listing the pairs and counting one parent at a time took the search from 169 to 51 ms, in runs under different loads.
- Percentiles first hashed 12,288 numbers per bucket and slice, which was 47% of that search. They are now only listed; the search went from 59 to 28 ms, also under different loads.
- Starting slices by the shards' document count would have started threads for lookups. A search now runs alone for 250 us first.
- Slices multiply the heap, so idle cores could have turned an answer into a 429. A pass or shard that runs out of heap beside others is repeated alone.
- On cores that other processes use, slices wait for their slowest thread. The node sees only its own CPU time.

## What a node caches

A node caches the aggregations of each flushed, unchanged shard, and each segment's match counts for `track_total_hits`. The key ignores a range on `@timestamp`
as far as it covers the shard, so a sliding window reuses every generation but the first and the last. Aggregations that mention `now` are not cached.
`request_cache=false` bypasses both caches. A node also keeps merged term dictionaries, hashes of terms, offsets of arrays, [column sketches](column-sketches.md) and bit sets of deletions, which no request
turns off. All share [one limit](../docs/limits.md#heap-budgets), last at most an hour, and never outlive a compaction or the removal of their shard.
