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
