# Composite keys, pipelines and their scripts

**Problem.** `composite` must page through millions of tuples in bounded memory, on an engine whose buckets have one long as their key.

**Decision.** `OrderedKeys` numbers each source's values in order (a term's ordinal, a number's offset from the minimum), and combines the sources in mixed
radix. The key then has the tuple's order, so `after` becomes one binary search and a page is a range of longs. A first pass keeps the lowest `size`
keys of that range, and the second gives only those a bucket. `multi_terms` uses the same keys. If the product of the ranges exceeds 2^62, as with two
doubles, a further pass lists the keys that occur; only then does memory grow with the distinct values.

Ordinals over all segments cost a merge of their dictionaries, 200 ms for a million terms that did not fit the cache. So if the first source is an
ascending keyword, `ValueWindow` first narrows the matches to the postings of the next few terms, and widens that window until the page ends inside it.

Pipelines run on the coordinator, between `selectBuckets` and rendering, so shards and the wire format know nothing of them.

**Rejected.**

- A heap of tuples that evicts buckets in one pass, as in OpenSearch: every sub-aggregation would have to reset a bucket, and slices could not share keys.
- Lucene's expressions for scripts. Clients send Painless, and with version 10.6 `params.a * (1 / 2)` gave 5 where Painless gives 0, without an error.
  It refused `return`, `2L` and `Math.round`, and took a condition as a number. Translating those needs a typed parser, which is most of `BucketScript`.
  A warm compilation took 82 us of CPU against 7 us, on every node of every request, and the five jars have 1.1 MB.

**Cost.** Integers and addresses have since got [a window](fresh-shapes.md) too. Without one, every page scans its first column twice. The table predates that change.

**Measured** through the REST API on one shard with 2 million events of a million shipments, on four shared cores, without the request cache. Times are the best of 4 to 25, in ms.

| Request | Convoy | OpenSearch 3.5 |
|---|---|---|
| All 101 pages of "delayed now", once, with a heap of 3 GB | 8,800 (29,400 without the window) | 20,600 |
| A page of 100 shipments | 4.7 | 5.9 |
| A page of 1,000, by depot and hour | 22 | 16 |
| `multi_terms` | 26 | 630 |
| `geohash_grid`, `geotile_grid` | 16, 15 | 72, 119 |
| `filters` with an average | 30 | 62 |
