# Column sketches, and other repairs of sorted segments

**Problem.** On a quiet machine, seven shapes of `benchmarks/queries` were over 1.2 times and 2 ms slower than OpenSearch, five of them only with `index.sort.field`.
Such a segment has no time order, so a time range is a column test like any other. It cost a scan, a list of all its documents, or a read per candidate of another clause.

**The "playback" shapes were used for tuning here.** Their published score is the one from before this work, and they no longer count as untuned.

**Method.** One shard per data set and state, searched in-process by one thread with `request_cache=false`. Each version had its own class loader in one JVM, they alternated on each
request, and all responses were compared. Figures are ms of thread CPU, the median of the last 3 or 4 rounds over up to 40 requests. The load average was about 90, which makes them
about 1.5 times the latencies of a quiet machine. Each row compares a version with the one before it.

| Cause, by profile | Change | Its own gain, ms |
|---|---|---|
| Dense ranges and terms decoded a column or postings in each search | `ColumnSketch`, below | Three thresholds: 15.9 to 6.6 unsealed, 14.4 to 2.8 sealed, 18.7 to 4.8 sorted. Status count, sorted: 5.6 to 3.6. Heat map, sorted: 3.5 to 2.5 |
| A slice of ranks reached into the unlisted ones, so the sort fell back to a scan that it did not need | The slice ends before them | Sparse sort, sorted: 23.0 to 3.7 |
| Listing the documents of an array's values cost six times its estimate, so no sketch was built | `MAPPING_COST`. The same version tests a sketch's partly matched bins only for the candidates of earlier clauses | Slow samples, unsealed: 9.4 to 3.4. Three thresholds, unsealed: 6.1 to 4.2. Both are across two runs |
| Reading a sparse bit set spent as long on a zero word as on any other | A mask of the nonzero words | 3% over 15 shapes; third page, sorted: 5.2 to 4.7 |
| The best hits came from slices of ranks, and the count then read all matches again | One pass, if the estimated matches within the time range are few and will be counted anyway | Sorted: third page 4.7 to 3.0, slowest starts 4.0 to 3.2, search bar 5.4 to 4.7 |
| A ranking by constant scores chose its essential clauses once per part, and the last part was most of the segment | It restarts when they change, and a disjunction can be essential | Scored labels, sorted: 13.1 to 5.5 |
| Lucene's conversion of a wildcard automaton to UTF-8 took 31% | ASCII patterns without `?` compile to bytes | Edges by pattern, sorted: 3.1 to 2.5 |

Over all 166 shapes of four data sets, the geometric mean went from 3.50 to 3.41 unsealed, 3.71 to 3.56 sealed and 5.51 to 5.15 sorted, in one run before the last two cost constants were set.

One run of `compare.py` followed, on two cores at a load average above 100, with caches off and 3 s of warm-up. It had three of the playback shapes above, the alert and the three metrics shapes, unsealed and sorted.
All answers equalled OpenSearch's, and none was over 1.2 times and 2 ms slower. The closest were three thresholds unsealed (8.8 ms against 7.8), scored labels sorted (7.2 against 6.7) and slow samples unsealed (14.4 against 14.0).
The load slowed OpenSearch too, so a quiet machine may judge these differently. The status count and the sparse sort were measured only in-process.

## The sketch

A sample divides a column into at most 255 bins of about equal size, and a frequent value gets its own. The bin of each document is stored as up to eight bit planes, so it takes at most a byte.
"Bin at least b" is one vectorized pass per plane, and any set of bins is the exclusive or of such comparisons. Only the documents of partly matched bins, about 1 in 128 for a range, read the column.
Each bin keeps its real minimum and maximum, so a bad sample costs time and never changes an answer. A column of arrays has a sketch of its largest or smallest values, for ranges that are open at that end.

A sketch does not depend on a search's literals. It lives in the search cache, which `request_cache` does not affect for such entries, and erasure drops it. `AmortizedEntry` builds it once searches could have saved
what the build costs, which is 16 scans of the column. So the first few dozen searches of a segment are as slow as before, one pays for the build, and a cache that is too small at most doubles the cost of filtering.
Lookups never reach that sum. Segments below 32,768 documents get no sketch.

| Option, not built | Why not |
|---|---|
| Bit sets of recent filters, as in Lucene's query cache | A dashboard's time range differs in each request |
| A bit set per quantile of the value order | 16 quantiles take twice the heap, and leave 16 times as many documents at a range's ends |
| Storing the planes in the file | A byte per event and column, and a new format |

## What failed

- The first version took a sketch for any set of terms. With 60 scattered terms it was slower than their postings, 4.3 ms against 2.5, because the postings had no cost estimate. They now have one.
- I estimated the read of one value in a partly matched bin at 8 scanned values, then 12. In an unsealed segment it misses the CPU cache twice, and "two of three" went from 9.9 to 12.8 ms. With 64 there it is 8.8 to 8.1.
- `MAPPING_COST` first applied to sparse columns too. The planner then filtered them, which is slower still: 1.3 to 2.0 ms for the alert on long stalls.
- With restarts, the growing parts of a ranking by constant scores looked needless. Without them, scored labels took 3.4 ms sealed instead of 2.3, and the same time sorted.

## What is left

- "Few values, then time" on a sorted segment rose from 8.0 to 10 ms. Its time is in reading the second sort key; I suspect that the former scan had loaded those values into the CPU cache.
- Aggregations over a time window of a sorted segment read scattered values, and take 2 to 3 times as long as in time order. So does fetching hits, which lie in a row block each.
- A lone range clause does not use a sketch, and a range that is closed at both ends does not on arrays.
