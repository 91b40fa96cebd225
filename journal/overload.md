# Refusing work before it exhausts the heap

## Problem

A node must stay up at three times its capacity and with oversized requests, even on a small heap. A limit on the number
of requests cannot promise that, because a request is anything from 100 bytes to 100 MB.

## Choices

| Question | Rejected | Chosen |
|---|---|---|
| When to refuse | After aggregating the body, as Netty's aggregator does: the memory is already spent | On the headers: route, authorize, then reserve `Content-Length`. A chunked or compressed body reserves as it grows |
| A refused body | Close the socket: clients then tend to report a reset, not the error | Read and discard it, and keep the connection |
| One budget or several | One: a write overload would refuse searches, and coordinators could starve each other's forwarded writes | Four, each a share of the heap |
| What to count | Bytes only: a 17-byte item needs a 200-byte response and several objects | Bytes, plus 512 per item |
| A request larger than its budget | 429: no retry can succeed | 413 |
| 429 after an attempt that got no answer | Pass it on: it claims that nothing was stored | 503, outcome unknown |

## What failed

All runs used one node with `-Xmx256m` and two JVM processors, on a shared machine with a load average of 50 to 90, so
the rates and latencies are rough.

**One document.** A 14 MB string and a 12 MB text were stored, but a 13 MB array of digits ended the process. The parser
keeps 16 bytes per value in arrays that double, so two bytes of source can take fifty. Documents, and the slices in which
a large bulk is written, are now limited to 1/256 of the heap. A limit of 1/128 passed with one such document and failed
with fourteen at once.

**Sustained load.** A burst of 400 bulks of 1 MB on three nodes with 192 MB each passed at once, which was misleading:
it was over before indexing fell behind. An open-loop load at three times the closed-loop rate, for 25 s, ended the
process in one of two runs. Every budget held, but they had been chosen one at a time: requests 33%, memory tails 44%,
encoded records 12% and merges 20% exceed the heap together. Committed records were also applied into tails that were
already full, at several times their encoded size.

With the tail budget cut to a tenth of this heap, and in the last run with applying paused while tails are full:

| Streams | Closed loop, events/s | Acknowledged at 3x | Bulks with 200 / 429 | Median latency of 200 / 429 | Acknowledged = counted |
|---|---|---|---|---|---|
| 16 | 143,700 | 143,700 | 3,593 / 7,182 | 366 / 37 ms | 6,678,840 |
| 400 | 53,500 | 46,200 | 1,156 / 2,859 | 1,069 / 120 ms | 2,545,000 |
| 16 | 158,900 | 135,100 | 3,395 / 8,520 | 264 / 68 ms | 6,731,505 |

The 99th percentile of a 429 was 0.9 to 5.2 s, measured from the intended send time. The load generator competed for the
same cores.

**Many dense documents.** Twenty-eight concurrent documents of 500,000 numbers each exhausted the heap even then, with
140 MB of `long[]` and `int[]` against 45 MB allowed for tails. Since flushes share the merges' memory permits and a tail
freezes at a size scaled to the heap, the node survives 15 s of them, and of 250,000 short strings or 170,000 distinct
words each (one run of each). Applying then lags the acknowledgements by 12 to 15 s, which `_freshness` reports.

**The restart after an overload.** A node that had survived the documents with distinct words ran out of heap when it
restarted after SIGKILL, in four of four runs, and again on a further restart. The first guess, that tails underestimate
distinct terms, was not the cause. The replayed log, 37 MB in one run, reached the index as a single batch, and the tail
budget is checked only between batches. With batches of 64 KiB, or one larger log entry, three of three restarts
succeeded with exact counts.

**A queue that no budget saw.** A second load generator opened a connection for each bulk. Almost nothing was refused,
and answers took up to 55 s. The listener shared a thread with connections, and a thread that is busy with bulks accepts
only a few connections per turn, so the excess waited in the kernel. The listener now has its own thread. These runs
alternate, with the node pinned to two cores that other processes used too; each offers three times the closed-loop rate
of four clients, measured just before it, for 25 s. Latency is from the actual send time.

| Listener thread | Offered events/s | Bulks with 200 / 429 | Median and p99 of 200, s | Median and p99 of 429, s |
|---|---|---|---|---|
| Shared | 105,800 | 4,045 / 620 | 42.7, 47.1 | 45.2, 47.1 |
| Own | 179,400 | 1,896 / 2,596 | 1.3, 2.4 | 0.6, 1.9 |
| Shared | 156,500 | 3,355 / 567 | 11.2, 23.7 | 7.5, 19.2 |
| Own | 35,400 | 601 / 284 | 1.5, 11.7 | 3.8, 6.9 |
| Shared | 178,600 | 3,809 / 788 | 17.1, 26.3 | 18.2, 26.2 |
| Own | 157,100 | 1,071 / 3,369 | 2.8, 6.1 | 2.2, 4.4 |

In all six the node stayed up, and its count equalled the acknowledged items, also after SIGKILL and a restart.

## A budget in bytes does not bound the wait

All the runs above had a small heap, which hid the worst case: with 4 GiB, the budgets admit 490 MB of bulks, about ten
seconds of work. The first guess was that refusals wait behind parsing on the I/O threads. The queue was in front of the
shard workers instead. A node now measures that queue's delay and refuses writes on their headers above 250 ms. The floor
of 20,000 queued items keeps a pause of the collector from causing refusals at low load.

One node on two cores that other processes used too, 16 streams, bulks of 1,000 events. Each run offers three times its
own closed-loop rate for 20 s, open-loop, and latency counts from the intended send time. The acknowledged items equalled
the count in every run.

| Admission | Heap | Closed loop, acknowledged at 3x, events/s | Median and p99 of 200, ms | Median and p99 of 429, ms |
|---|---|---|---|---|
| Bytes | 4 GiB | 129,000, 96,600 | 7,232, 13,807 | 1,326, 4,203 |
| Bytes | 4 GiB | 122,800, 93,300 | 7,477, 11,736 | 1,121, 3,554 |
| Bytes | 4 GiB | 157,200, 90,100 | 10,845, 17,511 | 3,874, 9,540 |
| Bytes | 4 GiB | 29,600, 63,300 | 4,691, 8,758 | None refused |
| Bytes | 4 GiB | 7,800, 13,200 | 9,442, 18,992 | None refused |
| Delay | 4 GiB | 121,400, 134,200 | 417, 1,209 | 6, 87 |
| Delay | 4 GiB | 115,000, 92,700 | 436, 1,328 | 11, 793 |
| Delay | 4 GiB | 76,000, 65,800 | 417, 1,940 | 17, 396 |
| Delay | 4 GiB | 48,000, 37,200 | 708, 2,814 | 150, 1,158 |
| Delay | 4 GiB | 44,800, 34,900 | 572, 1,812 | 38, 512 |
| Delay | 256 MiB | 87,800, 95,100 | 317, 841 | 9, 401 |

The machine's load average was between 20 and 94 on 32 cores, which explains the spread of the closed-loop rates.

At first, forwarded writes were not refused by delay: that fails a part of a bulk whenever one node's JVM is cold, whereas a
refusal on the headers can be retried whole. But in a large cluster nearly every write is forwarded, and a hot primary behind
idle coordinators queued its whole budget. The queue itself now refuses above 1 s.

One shard whose primary had one shared core, written through another node at three times the closed-loop rate for 15 s. The
runs alternated, and the count equalled the acknowledged items in each:

| Forwarded writes | Median of acknowledged bulks, s | Their p99, s | Median of 429, s |
|---|---|---|---|
| Limited by bytes | 8.3, 6.9, 11.7 | 12.7, 11.7, 17.3 | None refused |
| Also by delay | 1.5, 3.4, 1.6 | 4.7, 6.2, 2.6 | 0.04, 1.8, 0.05 |

## When a node refuses

A body is refused on its length. For 30 s after `searches` or a parent was exhausted, a node also refuses a
search or `_msearch` whose first shards or items show that it would exceed all of `searches`.

Whatever the heap, a node also refuses new writes on their headers while its primaries' queue holds over 20,000 items and
takes over 250 ms. Above 1 s it also refuses the items that other nodes forward, which fails a part of their bulks.
At three times its closed-loop rate, one node on two shared cores refused in a median of 6 to 150 ms and acknowledged in 0.4 to 0.7 s (five runs).
A group of nine nodes took [three times its capacity for five minutes](sustained-overload.md) without an election, and was fresh 14 s later (one run).

A primary also answers 429 while its node's log, indexing or flushing is behind, and when its
[disk is full](../docs/damage.md#full-disks). A write that has already been retried for a third of a second waits for such a primary instead.

`OverloadSoakTest` sends a 1 GiB node a seeded mix of the endpoints at these limits, from 12 slow and disconnecting clients. It fails if
the node stops, answers 500, loses an acknowledged probe write or keeps a reservation, and it prints latencies by kind and status.
`bin/test --all` runs it for 30 s. `soak.clients`, `soak.nodes` and `soak.kinds`, a regular expression, change the mix.

```
./mvnw -pl system-tests -am test -Dsurefire.failIfNoSpecifiedTests=false -Dtest=OverloadSoakTest -Dsoak.seconds=600 -Dsoak.seed=2
```
