# The CPU time of the benchmark's searches

## Problem

The follower regions of the [fifth run](where-the-time-goes.md) took 259 of 376 us per event. The aim was three quarters of that. **Searches cannot supply it:** their profile is flat, and about 2% of it was removed.

## Profiles

One is of follower nodes of 8 cores, in a fleet with 8,100 searches/s in each region. Searches took 57% of those nodes' time, or 0.94 ms each. The other is of one coordinator and one data node on five shared Intel cores,
with TLS, 16 streams of 168 generations, 12,000 events/s and 1,000 remote searches/s through a rollover. A search took 0.7 to 0.85 ms there.

| % of the searches' samples | Fleet | One machine |
|---|---|---|
| Kernel, TLS and Netty | 26 | 39 |
| Indexing the memory tail, which the first search after a write does | 12 | 3 |
| Jackson: two parsers and two generators | 6 | 6 |
| The term directory | 5 | 3 |
| Stream pipelines | 3.2 | 3.8 |
| Caffeine | 2.4 | 3.1 |
| Scoped values, for the trial and the accounts of a search | 0.3 | 0.2 |

The fleet's profile has no kernel frames, and counts a system call under its caller. The rest is spread over planning, matching and fetching. A node handles one search every few milliseconds, so its code and data have probably left the CPU's caches:
parsing a small body takes 10 us, and a stream over one sort key took 5. Cache misses were not counted.

## Options

| Option | Result |
|---|---|
| **Loops in place of the stream pipelines that every search ran,** and no `split` of the API key | 704 to 692 us in one pair on the same cores, which is within the noise. Their share of the samples fell from 2.9% to 1.4% |
| G1 with huge pages and compressed pointers, in place of ZGC | 857 to 814 us in one pair. Rejected, because its [pauses](short-tails.md) exceed a search's limit |
| No compression of responses | The first profile showed 7%, but only because its two nodes were in different zones. A search stays in its zone, where nothing is compressed |
| Avoid a copy on a node with steal sooner | Not built. In three minutes of the sixth run, the median follower node took over 50 ms for 0.02% of its searches. A node with 45% steal did so for 5.3%, and had over half of all such searches. It coordinated them itself, so only a load balancer can avoid that |

## Against 0.4.0

The same setup was profiled on 0.4.0, and at another time on the build with the later bug fixes. The counts are samples of 2 ms in 30,000 searches.

| | 0.4.0 | With the fixes |
|---|---|---|
| All | 12,197 | 11,705 |
| Compiling a search, with its budget | 361 | 384 |
| Deadline checks | 25 | 35 |
| Memory accounts | 48 | 46 |
| Name resolution | 27 | 8 |
| Completeness: split names, unindexed values and removals | 6 | 4 |
| The catalog's gate, and leases | 37 | 48 |

Together these differ by 0.2% of a search. Side by side with 0.4.0, the build with the loops too had 5,312 samples against 5,604 in 14 s of a warm-up. The profiler then crashed that node in its own code, and the pair was not repeated.
