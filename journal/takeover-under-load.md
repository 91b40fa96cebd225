# A takeover on cores that searches overload

## Problem

The script of [overload-3](bugs/overload-3-starved-transport-stalls-writes.md) gives each follower's three nodes one core, 2,400 shards and 600 search clients, and kills home. The aim was a takeover within 35 s,
also without the privilege to raise a thread's priority. It took 78 s, and 22 s without searches.

A node had about 17 runnable threads on a third of a core. Five were search threads, because quanta in wall time demote a starved search and start another. The controller's thread got 2 to 3% of the core,
and a promotion takes about 0.65 s of its cold code. Under 5% of the searches succeeded.

## Options

| Option | Verdict |
|---|---|
| Search threads at a higher nice value, which needs no privilege | Rejected by reasoning. A thread inherits its creator's value and cannot lower it again, and searches start threads of the write path's pools. They also hold locks that it needs |
| Throttle searches whenever the write path waits for a core | Rejected by reasoning. On a machine that other processes load, that would slow a single search |
| Compare a search's CPU time with its duration | Rejected by reasoning: a search that waits for the disk would look starved |
| **Throttle only a lasting overload, by the time that search threads wait for a core** | Chosen. Threads that get under half a core add no throughput |
| Pause the optimizing compiler, which took a third of the core | The JVM cannot. A directive that excludes a method excludes it for good |

## What was built

- **`SearchThrottle`** starts once 64 reads have waited or been refused in each of 10 seconds. Each second it scales the limit on search threads by twice the part of their runnable time for which they ran, from Linux's
  `schedstat`. Below one thread it pauses between tasks. It keeps a quarter of a thread per core, and up to one if that is needed for 2.5% of the cores' time. It ends after 3 s without overload, or once the threads get their share.
- A throttled node refuses reads once 4 have waited for 100 ms, and holds each refusal for 1 s. Clients that retry after 50 ms would otherwise keep the HTTP threads busy.
- **`PendingTakeover`** lasts from 3 s of a leader's silence, for up to 60 s, and until 20 s after this cluster's promotion. Flushes of idle shards, merges, uploads, sealing and the write warm-up wait meanwhile. Throttled searches
  keep 1/32 of a thread per core, and refusals take 5 s. A node queues at most 32 routine uploads, so that the others can be deferred. Like the priorities, this needs a heap of 2 GiB.
- Connections for following retry after 400 ms instead of 50. Attempts to reach the dead region had taken about 15% of the core.
- With privileges, the controller's and Raft's threads rank with the write path. The idle time is read for the cores that the process has now, not at its start.

## Results (measured)

`--clients 600 --cores 1 --generations 6 --seconds 120`, with heaps of 2,200 MB. Each follower had a virtual core of its own, on a machine with a load average of 100 to 180 that also ran home and the clients.
The nodes lacked `CAP_SYS_NICE` unless stated. Each figure is one run, none is left out, and each row includes those above it.

| Build | Longest write gap, s | Events/s in the last 30 s of searches; after them |
|---|---|---|
| Before, with privileges | No takeover in 120 s | 0 |
| Before | 78.2 | 230; 1,240 |
| The throttle | 49.9 | 933; 1,587 |
| Flushes, merges and uploads wait for a takeover | 35.4 | 720; 1,820 |
| So do the warm-up and queued uploads | 36.6 | 460; 1,480 |
| Searches yield further during it | 40.3 | 353; 1,120 |
| Fewer connection attempts and refusals | 26.5, and 22.7 with privileges | 773; 1,493, and 903; 1,587 |
| **Short tasks share a wake-up, and searches keep 2.5% of the cores** | 25.9, 25.5, 25.4 | 567, 597, 670; 1,507 to 1,647 |
| The same, with privileges | 36.0, 25.0 | 330, 903; 1,140 and 1,647 |
| No searches, on the fifth row's build | 22.2 | 1,967; 2,347 |

The run with 36.0 s took over within 30 s too. Its gap came later, when 612 items got 503, and was not traced. Before its throttle began, one follower's Raft leader changed once.

The machine's other load moves these figures by several seconds, so the small steps are not resolved. The first guess was that the throttle would suffice. It left searches 1% of the core, but the flushes and uploads
that they had delayed then took their place.

## Cost

- Searches got 200 about 150 times per follower in those 150 s, against 195 before. With privileges, their low weight left 3 and 10 in one run. Most of the rest now get 429 instead of 504.
- Reads that were admitted before the throttle began can outlast their timeout, because their failure waits for a search thread too. About 500 of the 600 clients gave up on one read after 60 s.
- A node that is throttled answers cheap reads no sooner than expensive ones once it has fewer than three search threads.
- A follower resumes up to 0.35 s later after a connection to its leader has failed.
- Other systems than Linux have no throttle.
