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

In all six the node stayed up, and its count equalled the acknowledged items, also after SIGKILL and a restart. A refusal
still waits for the admitted bulks on its I/O thread. Moving bulks to another pool would shorten that at the price of a
thread hand-off for each; it was not tried.
