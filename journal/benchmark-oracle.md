# Checking every answer without slowing the load

## Problem

The benchmark must check each search on a lagging follower while it offers up to 300,000 events and 25,000 searches per
second from the machine that also runs the nodes. CPU that the driver takes shows up as server latency.

## Options

| Design | Cost | Outcome |
|---|---|---|
| Compare with the same search on the leader | Doubles the searches; the two answers differ legitimately; a bug in both passes | Rejected |
| A live inverted index in the driver | Estimated for two minutes at full rate: 36M events, up to 20M keys, about 1,100 postings read per search, shared between threads | Not built |
| Record responses, regenerate events afterwards | 12 bytes per hit during the run | Chosen |

An event is a pure function of the seed and its number. Each of the seven searches reduces to "key equals K, a fixed
condition, a time window", so the check is one hash join per stream. Two changes to the workload made that exact:

- Time windows have absolute bounds. With `now-15m` the oracle would have to guess the server's clock.
- Bounding boxes lie on a half-degree grid, shifted by 0.000005 degrees, so Lucene's quantization cannot decide a match.

## Soundness under lag

A fixed lag allowance is either too loose to catch a gap or fails honest servers under overload. The oracle uses the
`_freshness.staleness_ms` of each response, so it also tests that promise. OpenSearch makes no such promise and gets 120
s; a search-only phase after the counts have converged checks both systems exactly.

## Evidence

- Unit tests plant 14 mutations of a response, a copy staler than it reports, unsent events and a gap hidden behind a
  correct total. Each is rejected.
- The oracle shares its predicates with the generator, so a wrong predicate would pass those tests. OpenSearch 3.5.0 was
  the independent check: no disagreement in 12,648 searches over both schemas, client ids, 2 KB events and bulks of 10.

## Mistakes

- Preload latencies stayed in the recorder and appeared in the first interval, as a p99 of 21 s.
- Progress lines read the byte counters. An overloaded OpenSearch took seconds to answer, which moved the interval's end.
- Final counts were requested one at a time: 3,600 requests, minutes at cross-region round trips.
- One thread encoded all bulks. Against a mock server on a machine with a load average of 60 to 80, it fell 8 s behind an
  offer of 300,000 events/s. Encoding eight bulks ahead held that rate and 25,000 searches/s on 3.1 cores (one run each).
