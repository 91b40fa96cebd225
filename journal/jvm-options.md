# JVM options: collection pauses and recompilation

## Problem

The p99 acknowledgement was 90-163 ms against a goal of 50. Timers in the protocol loop, the workers and the log showed that
the tail seldom waits for an fsync. It waits for collections, and after a rollover for a core.

Unless stated otherwise, runs used one region of three nodes with 4 GB heaps, 400 streams and a rollover. Nodes, store, emulator
and driver shared 8 cores of a busy machine, whose speed varied twofold between runs. Each row is one run. "Paired" means that
both clusters ran at the same time on the same cores; two identical paired clusters differed by 3% in CPU.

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
