# Search execution: batches over columns

## Problem

The goal is 300 us of process CPU per search of the reference mix, on one hour of 3.6 million events. The first version
drove Lucene's scorers one document at a time and needed about 700 us before any HTTP. Its profile: 41% in the
conjunction's leapfrog (27% of the total in the three-term `status` disjunction), 10% in two-phase range checks and 11%
in aggregations. Most of that was waiting for one cache miss after another.

Counting causes most of the work. The best 20 hits come from the head of the newest sorted segment, but the default
`track_total_hits` counts up to 10,000 matches.

## Method

One thread parses, searches, fetches and renders 8,000 new searches per pass; five passes warm up and five are measured.
Each shard has a memory tail of 16,000 events. Versions alternate, and the checksum of all responses was equal in every
version. The machine was shared (load average 50-110 on 32 cores), which inflates every figure. Measured thread CPU, us
per search, three runs:

| Version | 3.6M events | 50 generations of 72,000 | 100,000 events |
|---|---|---|---|
| Lucene iterators ("Test the read path and report unreadable copies") | 631, 708, 744 | 410, 434, 546 | 90, 93, 99 |
| Batches ("Filter and aggregate in batches over columns") | 279, 283, 289 | 357, 397, 408 | 55, 58, 70 |
| Plus the engine's faster term lookup, and date parsing without a formatter | 244, 254, 266 | 291, 294, 341 | 48, 57, 57 |

Batching was one commit, but each search type exercises a different part of it. Wall time on 3.6M events, from one pair
of simultaneous runs:

| Search | Before | After | What changed for it |
|---|---|---|---|
| Depot exceptions | 1,395 | 264 | Only the rarest term's postings are read; `status` is checked in its column |
| Note search | 1,566 | 539 | Postings are decoded by block and merged without branches |
| Cold chain | 1,319 | 546 | Values of 1,024 candidates are loaded together, so cache misses overlap |
| Dashboard | 3,187 | 1,922 | The same for aggregations; term ids replace ordinals, so the tail is not sorted |
| Nearby | 895 | 622 | The tail's points are tested in a plain loop |
| Shipment, vehicle | 111, 75 | 78, 38 | The count is a difference of posting indexes; the tail is collected backwards |

A third of what remains is loads from mapped files. Across 50 generations the cost is one term lookup per segment, needed
only for the count; searches with a time range skip old generations. Scored queries and all other query types still use
Lucene's iterators, as a source or a filter of the same batches.

## The whole process

One node, 400 streams, 1,000 searches/s over HTTP, four variants at the same time. Measured CPU of the HTTP and search
threads, us per search:

| Variant | Three intervals |
|---|---|
| First version | 562, 593, 703 |
| Without `exceptionallyAsync`, which woke a second thread even on success | 448, 537, 579 |
| Plus the faster date parser and option lookups | 460, 513, 582 |
| Plus running the search on the HTTP thread | 438, 484, 519 |

**This misses the goal on this machine.** The best intervals seen, at 1,500 searches/s, were 323-346 us with 400 streams
and 504-562 us with one. Much of it does not depend on the query: the HTTP threads alone took 95-260 us. The likely cause
is cold caches between requests on oversubscribed cores; that was not confirmed with hardware counters.

I expected the HTTP thread to win clearly, and a first trial showed 40%. The controlled run above shows about 7%, within
the noise. It was rejected: a page fault or a slow query would stall every connection of that thread. The date parser was
4% of a profile and has no gain that these runs can resolve.

## A wrong guess

Numbers have no index, which looked harmless because a column scan is fast. A `bool` of 1,000 numeric terms scanned the
column 1,000 times and timed out after 30 s on a million documents. Such a disjunction now gets one set filter in front.
On 3.6M events that takes 0.5-1.6 s without scores, but still took 52 s with them, because Lucene advances every clause
before it verifies any. Scoring only the documents that pass the column filters takes 1.0-1.4 s.

## Second pass: the cost is cache misses and thread switches

On a quiet machine, one hour of 3.6M events cost 487 us per search, and the logs schema 3,534 us. A profile with kernel
stacks was flat but for four items: thread switches (16%), counting, loads from mapped files, and indexing the tail. A small
C program explained the rest. On this virtual machine under load, a load that depends on the previous one took 680 ns from a
mapped file, and independent loads 29 ns each. So the aim became fewer misses, and overlapping ones.

The quiet machine then measured 362 us on that hour and 613 us on logs (commit af40b7e, one run each). That commit lacks the
`gather` loops, the token bucket, the prefetching and the smaller number of threads below.

The figures below are thread CPU from `SearchBenchmark` unless marked as whole-process. Response checksums were equal
before and after. The machine was shared, and one version's time varied by 40% within seconds, so only versions that ran
at the same time are compared.

```sh
./mvnw -pl cli -am package -DskipTests
java @bin/jvm.options -cp 'cli/target/test-classes:cli/target/classes:cli/target/lib/*' \
  dev.convoy.cli.bench.engine.SearchBenchmark --dir /tmp/segments      # or --schema logs, --generations 50, --bodies FILE
```

One commit held the first five changes, but each search type isolates one or two of them:

| Change | Search | Before, us | After, us |
|---|---|---|---|
| Cached counts per segment | Depot exceptions | 263-405 | 105 |
| | Note search | 461-602 | 143 |
| The same, and a branch-free lookup in sparse columns | Cold chain | 471-616 | 192 |
| The same, and geo candidates filtered in batches | Nearby | 473-616 | 300 |
| Buckets found by column value, not by a decoded key | Dashboard | 1,910-2,537 | 1,366 |
| A sorted order for wide integers | Logs, `term` on `user_id` (not simultaneous) | 23,508 | 232-336 |
| | **Reference mix** | 224-307 | 135 |
| `gather` in three short loops | Cold chain and dashboard, relative to a shipment search | 3.5 and 24.5 | 2.8 and 19.5 |

Whole process, one node and its driver per variant, all at the same time; CPU of the HTTP and search threads:

| Change | Load | Before, us | After, us |
|---|---|---|---|
| Short searches run on the HTTP thread | 16 streams, 2,100 searches/s, while writing | 263-275 | 223-232 |
| | The same without writes | 344-367 | 284-307 |
| Prefetching the hits' values and sources | 3.6M events, 3,300 searches/s | 263-271 | 257-265 |
| Three HTTP threads in place of eight (the rule is now half the cores, so four) | The same | 257-265 | 250-257 |

**The count cache** gains only where filters repeat: 300 depots, 100 word pairs and the busy customers. A filter that is never
repeated costs what it did before. It holds one number per segment and filter, and never a hit. A sliding time window would
miss it every time, so it counts a prefix that ends at a multiple of 32,768 documents, and the rest is counted directly.

**The integer order** costs about 2.5 B per value (calculated), so only `long` and `integer` fields that span 4,096 values get one.
The reference schema has none. An index built in the heap by the first search was the alternative; it was not built, because it would
stall that search on every new segment and could not cover 200 GB per node.

**The HTTP thread** was rejected above, on a 7% gain and the risk of stalls. The gain was hidden by the slower searches, and is 15-17%
now. Three rules bound the stalls. Only terms and column tests with at most 100 hits qualify. After 5 ms, or at a copy that must
be loaded or indexed, the search starts over on a search thread. A slow one also suspends inlining for the square of its duration.
The first version paused after every search for as long as it had run. That sent 45% of them to the search threads, because a
client's pool reuses its latest connection, so one thread gets most requests. A token bucket replaced the pause.

A wrong guess: the trial's time limit was first a property of the request's budget. A hedge on another thread shares that budget
and could have been aborted with it. The limit now belongs to the thread.

Not adopted here: files written in aligned 2 MiB calls get huge pages in the page cache. Copies made that way were searched
7-8% faster in one pair of runs, but one of two such writes of 512 MB took 2.5 s instead of 0.2 s.

## Other searches

Timing 32 other requests on 3.6M events found the worst gap in the plainest one. `{"size": 10}` has equal scores, so ties break on
the lowest sequence number, and segments are sorted newest first: every match entered the hit queue. Each block of 1,024
documents already had its minimum and maximum. Once 1,024 matches have proved to be frequent, a search now visits the blocks
best first. Third execution in a new JVM, so the short times are mostly cold code; ms:

| Request | Before | After |
|---|---|---|
| No query and no sort | 324 | 1.9 |
| `term` on a keyword, no sort | 48 | 1.7 |
| Sort by ascending `@timestamp` | 172 | 1.7 |
| Sort by `_doc` | 128 | 1.2 |
| Sort by a sparse float | 69 | 8.1 |
| `terms` on 8 values; on 20,000 values | 231; 824 | 72; 195 |
| `date_histogram`; `stats` | 117; 98 | 49; 45 |
| `cardinality` of 50,000 values | 570 | 139 |
| Sort by a keyword, rejecting by ordinal | 805 | 73 |
| `terms` on a million values, trimmed with a heap | 3,244 | 1,323 |

These runs were not simultaneous; differences under 2x are noise. On 100,000 events the slowest request takes 33 ms, and 27 of the
32 take under 7 ms.

Still slow on 3.6M events: `terms` (1.3 s) and `cardinality` (0.7 s) on a million values, until the third pass;
a leading wildcard (67 ms); and scored text queries (20-28 ms), which have no impacts to skip by. A search over 50 generations
gained nothing here (145-153 us before and after), because it is one term lookup in each of 150 segments.

## Third pass: a flat profile

CPU samples with kernel stacks of the HTTP and search threads, on one hour of 3.6M events at 2,100 searches/s:

| Part | Share |
|---|---|
| System calls, loopback TCP and wake-ups | 20% |
| Parsing HTTP, JSON and the query | 20% |
| Term lookups, counting and collecting hits | 20% |
| Dashboards, which are 3% of the searches | 12% |
| Fetching sources | 9% |
| Rendering and encoding the response | 9% |

Splitting a path of two segments took 4 us, so even trivial code runs with cold caches after each wake-up. That leaves no single large
gain. With 400 streams and writes, 14-19% more goes to indexing the tail, which the shard workers would otherwise do.

Versions ran at the same time, each with its own node and driver on six shared cores. Two runs of one version differed by up
to 11%, so only the sums are resolved; the share that the profile gave each removed part stands in for its own gain.

| Change | Its share before | Load | Before, us | After, us |
|---|---|---|---|---|
| A view keeps its mapping, result window and segments' time bounds | 14% | 50 generations | | |
| A direct-mapped cache in front of the tree of indices; no deduplication for one stream | 7.5%, now 2.4% | | | |
| Both, with the changes below | | 50 generations, 900 searches/s | 716 | 606 |
| Keywords counted by ordinal; a histogram reuses its last bucket | 2.8% | 3.6M events | | |
| One stall no longer suspends inlining | 6% of the time ran on the pool for that reason, and 29% on saturated cores | | | |
| Paths split without `String.split` | 1.2% | | | |
| All | | 3.6M events, two runs | 354, 308 | 319, 290 |

On a quiet machine, one run each, a search in the main job with 400 streams went from 405 to 369 us, with other changes of the same
period included. What is left across generations is one term lookup in each, a chain of about twenty dependent loads.

Tried without a gain:

| Option | Result |
|---|---|
| Segments written in aligned 2 MiB calls | 340 MB were mapped as huge pages, but a search took 322 us against 319. The 7% of the second pass did not recur |
| Two HTTP threads in place of four | 252 against 290 us at first, then 276 and 281 against 274 and 266 |
| The JVM's default inlining limits | 271 against 290 us in one run, which is within the noise, and twice the compiler time |

### A million distinct values

A top-level `terms` without sub-aggregations, and a top-level `cardinality`, now count a keyword's ordinals per segment and merge the
dictionaries in order. Response checksums were equal. Thread CPU in ms on 3.6M events, two executions each, on a loaded machine:

| Request | Before | Counted, then merged in a hash table | Merged in order |
|---|---|---|---|
| `terms` on `shipment_id` | 2,182, 2,454 | 1,079 (3,045 before, in that run) | 241, 224 |
| The same by descending key, where every term enters the heap | 1,663, 2,256 | 965 (2,623) | 552, 624 |
| `cardinality` of it | 725, 1,134 | 219 (1,786), without any merge | 278, 264 |
| `terms` on 20,000 values | 161, 278 | 58 (356) | 45, 42 |
| `terms` on 8 values | 82, 104 | 42 (112) | 26, 28 |

Nested ones, and `terms` with sub-aggregations, still create a bucket per value.

### The load driver

The guess was that checking answers dominates its 16 us per event. Parsing them is 11%, and the oracle runs after the load. Wake-ups
and system calls are about 45%: each search wakes the scheduler once and an event loop twice. Native sockets and a guide table for the
Zipf samples gave 22.7 against 23.7 us in one pair of runs, which is within the noise. Sending searches in groups would halve the wake-ups,
but would also lower the servers' CPU per search and so flatter the result. It was not done.
