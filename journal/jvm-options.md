# JVM options: collection pauses and recompilation

## Problem

The p99 acknowledgement was 90-163 ms against a goal of 50. Timers in the protocol loop, the workers and the log showed that
the tail seldom waits for an fsync. It waits for collections, and after a rollover for a core.

Unless stated otherwise, runs used one region of three nodes with 4 GB heaps, 400 streams and a rollover. Nodes, store, emulator
and driver shared 8 cores of a busy machine, whose speed varied twofold between runs. Each row is one run. "Paired" means that
both clusters ran at the same time on the same cores; two identical paired clusters differed by 3% in CPU.

[short-tails](short-tails.md) later chose ZGC for large heaps, and thread priorities.

## The pauses were page faults

The guess was that G1 copied too many live tails. Its log disagreed: `User=0.05s Sys=0.45s` in a 111 ms pause, and 7 ms for
pauses that copied as much. Each promotion into a new region touched fresh memory, which is slow in a virtual machine.

| 60,000 events/s | Pauses in 20 s | Median / longest, ms | GC threads, us per event | All threads |
|---|---|---|---|---|
| Growing heap | 58 | 46 / 103 | 7.5 | 74.9 |
| **`-Xms` = `-Xmx`, `AlwaysPreTouch`** | 29 | 13 / 37 | 1.1 | 65.3 |
| The same with ZGC | 9 | 0 / 0.1 | 0.9 | 78.4 |

ZGC's p99 was no better (83-143 ms outside the rollover, against 50-91). Its CPU is inconclusive, because the driver was as
much slower in that run.
A smaller young generation (`G1NewSizePercent=1`, a 10 ms goal) lowered the median pause from 11 to 8 ms, but tripled their
number and left the longest at 46 ms. Tenuring threshold 0 changed nothing on top of that.

Pre-touching is in the deployment guide and not in `bin/jvm.options`, which every command and test process shares.

## A rollover is a compilation storm

In the three seconds around a rollover, compiler threads had 46% of a node's samples. New shards take branches that the
compiled code had pruned, and every node recompiles at the same moment.

| Change, on pre-touched heaps | C2, us per event | p99 of the rollover's 5 s, ms |
|---|---|---|
| None, three runs | 9.2, 12.0, 16.1 (a 10 s run) | 522, 647, 727 |
| No uncommon traps (`PerMethodTrapLimit=0`, `PerBytecodeTrapLimit=0`) | 11.7 | 414 |
| Less inlining, compiler threads at nice 10, smaller young generation | 6.3 | 384 |
| **Less inlining, one C2 thread**, four GC threads | 7.0 | 146 |
| The same with a smaller young generation | 8.2 | 237 |
| The same with no uncommon traps instead | 6.9 | 235 |

The first guess, that forbidding deoptimization would end the storm, was wrong: it removed the traps, and the larger methods
cost as much to compile. Thread priorities also need a policy that warns unless the process is root.

Inlining alone (`FreqInlineSize` 325 to 120, `InlineSmallCode` 2,500 to 1,000) was paired at 15,000 events/s and 1,500
searches/s, 70-100 s after the load began, with one C2 thread on both sides:

| us per event | C2 | Search and HTTP threads | Workers, replication, transport | Total | p99 at the rollover, ms |
|---|---|---|---|---|---|
| Default | 28.4 | 57.2 | 27.1 | 123.5 | 234 |
| **Less inlining** | 9.3 | 58.1 | 27.6 | 106.3 | 245 |

So less inlining saves compilation, at about 2% in compiled code, and the single C2 thread is what shortens the rollover. Both
matter most to a young JVM. A node that has run for days may be 2% better off with the defaults; that was not measured. The
thread limit applies only to local clusters, where nine nodes share the cores.

## The young generation shrank

[write-latency.md](write-latency.md) has the method of these runs. A pause costs about 10 ms whatever survives, and far more when its
threads wait for a core. G1 then misses its 20 ms goal and shrinks the young generation to 5% of the heap, which multiplies the pauses.
Two regions, 4 GB heaps, 60,000 events/s and 2,500 searches/s on saturated cores, one run each:

| | A follower's pauses in 20 s | Their sum, ms | GC threads, us per event |
|---|---|---|---|
| Default | 13 | 879 | 3.3 |
| At least 25% young | 2 | 104 | 1.4 |
| Generational Shenandoah | 13 | 101 | over 2.6 |

Paired against G1 with 30%, Shenandoah took 41.9 against 37.4 us per event, and its p99 was no better (58 against 45 ms).
With 20%, a tenuring threshold of 0 in place of 1 took the median pause from 20 to 14 ms (paired, 18 pauses each).

`bin/fixed-heap.options` holds both settings with the pre-touched heap. It applies to the benchmark and to a node that is given a heap size, but
not to small heaps that tests and local clusters start with, whose frequent collections would promote requests in flight.

## One stall per run

`SlowBackupBenchmark` had one stall of about 150 ms in every run. The safepoint log showed `CollectForMetadataAllocation` for 140 ms on the primary
at that moment: loading classes had passed the metaspace threshold, for which the serial collector of the tests collects the whole heap.
It also did so twice during each start, for 60-90 ms. `MetaspaceSize` is now 128 MB.

Two later runs had slowest acknowledgements of 136 and 82 ms. Only the second was traced: no metaspace collection, fsyncs of 50-80 ms on all
three nodes at once on the shared disk, and serial young collections of 35-57 ms. The cause of the 136 ms is unknown.

## Higher compilation thresholds

The optimizing compiler still takes 5-14 us per event of a region at 40,000-55,000 events/s, 35-60 s after the load began. Thresholds six times
as high were expected to spare it code that is merely warm. Paired, they saved 3.7 us of compilation and cost 13 us in slower code.

## The collector of a two-core node

| An idle JVM, one run of 20 s | Millicores | Wake-ups per second |
|---|---|---|
| ZGC | 3.3 | 105 |
| **ZGC, with 90 ms of timer slack for its director** | 0.8 | 17 |
| G1 | 0.3 | 7 |
| Generational Shenandoah | 30 | 1,076 |

ZGC stays the default from 4 GiB. Shenandoah's idle cost is twice a node's whole goal, and it was [no better on a primary](short-tails.md). G1's pauses decide a bulk's tail. The slack needs root or `CAP_SYS_NICE`, which the documented service lacks.
ZGC took 1-2% of a primary's CPU time on the fleet, and [passed an overload](sustained-overload.md) after two failures.

The comparison on a searching follower failed. In `measure_primary.py --follower` with 700 searches/s, other work took the cores: the run with G1 did not keep its rate, and the one with ZGC had a search p99 of 5 s.
G1 paused for up to 239 ms in it. G1 under overload was not run.
