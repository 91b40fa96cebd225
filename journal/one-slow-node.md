# Freshness and searches with one slow node

## Problem

On 246 machines, one saturated primary froze the freshness of whole follower nodes. On one machine, with three regions of six nodes and 20
searches per second and region at `max_staleness=2s`, one hung disk failed up to 84 of them per region, and one paused node up to 41. In each
case a healthy copy had the data. There were five causes.

## Causes and changes

Figures are measured, one run each.

| Cause | Change | Before | After |
|---|---|---|---|
| One vouch dates all feeds of a session, and left out those that lag the freshest by 700 ms. A follower's primary that pulls from a slow and a fast node so gave its backups no bound for the slow one's shards | One more vouch per 700 ms of lag, with the existing messages. It is sent only when the lagging mark has advanced, so a frozen shard costs no bytes | With a round trip of 2 s to one leader node, backups reported 31.6 s after 30 s | 2.2-2.4 s, as the primary |
| Frames and their vouches waited for the packer without a limit, and client writes do not slow down for it | A frame that has waited 200 ms is sent unpacked | A primary with a third of a core at 15,000 events/s: p99 staleness up to 12.4 s | 1.6 s, in the prototype with 250 ms |
| A copy kept one unreached mark until it had applied its end, which needs its own fsync. Feeds passed that mark on | It keeps the oldest and the 15 newest. A feed takes the newest that the committed end has reached | A hung disk froze every copy behind it | `LaggingFreshnessTest` |
| A read waited only for copies under 1 s behind, but an election stops all marks for 2-4 s. A hedge that found the other copies too stale was dropped, and the read waited 5 s for the silent node | A read waits for copies up to 6 s behind. A hedge repeats, and asks again the copies that had failed | | `ReadCoordinatorTest` |
| Any remote read of over 20 ms was repeated on a second copy | A read reports progress, and only a silent one is hedged | 1.7-2.0 times the CPU of a local search | 1.23 times, and 1.21 for one search of seconds |

With these changes, `benchmarks/faults/measure_faults.py --nodes 5` on four cores gave, in one run each:

| Fault | Failed fresh searches in home, east and west, before | After |
|---|---|---|
| Primary paused | 3, 5, 4 | 0 |
| Primary's disk slow; hung | Up to 4, 9, 8; 24, 13, 22 | 0 |
| Home's Raft leader paused; its disk hung | 33, 36, 41; 82, 80, 84 | 0 |
| Follower's node paused | 0, 13, 0 | 0 |
| Home's zone cut off | 27, 37, 61 | 0, 76, 32 |
| The disk of east's Raft leader hung | 0, 126, 0 | 0, 145, 0 |

The last two remained; see [their causes](shard-positions.md#fresh-searches-in-two-faults). There the follower's catalog, and in west also some copies, fell more than 6 s behind.

## Options for the hedge

| Option | Verdict |
|---|---|
| Ping the node, and hedge if it does not answer | The transport thread answers while the search waits for a thread or a page fault, which is when a hedge helps. A silent node costs a second timeout |
| Derive the delay from recent latencies | The cost of searches on one node differs a thousandfold |
| **The read reports from its deadline checks** | It proves that this read has a core. A search of under 8 ms sends nothing. A node of an older release sends and understands no report, so it needs no capability |

Reports come every eighth of the read's age, and four may be missing. With a fixed 20 ms, every long search on a busy node would be hedged at
its first long wait for a core.

On 60 follower nodes, searches saturated all three copies of a hot shard. Every search then waited 20 ms and was hedged, which doubled the load (read in the code). A hedge now skips a
node that is overdue itself for 2 s, a node with a queue avoids its own copy, and reads are refused after 500 ms of queue. Letting a busy node decline reads was rejected: under
general overload every search would take a second hop.

## What the longer wait costs

When the leader goes dark, fresh searches now wait until their copy is 6 s behind, and fail at once from then on. Those that wait hold read permits:
200 searches per second and node hold about 800 of 4,096 (calculated). Beyond half of the permits the wait is 1 s, so that searches without a bound
are still admitted.
