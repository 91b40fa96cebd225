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

**Still open.** Twenty-eight concurrent documents of 500,000 numbers each exhaust a 256 MB heap even then. The heap
holds 140 MB of `long[]` and `int[]` at that point, against 45 MB allowed for tails. The likely owner is the column
buffer of a flush, 24 bytes per value, which no budget covers.
