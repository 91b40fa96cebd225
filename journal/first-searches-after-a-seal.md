# The first searches after a seal

## Problem

`bench --steady-state` seals all data, waits until the processes are quiet, and then starts at its full rate. The search p99 of the first 5 s was 400 to 900 ms, against a limit of 50. **It is still over that limit.**

A follower was profiled with the JVM's logs of compilations and deoptimizations. In the first 250 ms it loaded 52 classes, and 117 compiled methods became invalid. Searches took about 1 ms of CPU time instead of 0.3, and so needed all cores.

| Finding | Cause | Change |
|---|---|---|
| `GapBlocks.readBlock` took 24% of the searches' time in the first 2 s, and was interpreted for 11 s | While the first compiler (C1) had a backlog, the interpreter profiled the method. It then went straight to the queue of the optimizing compiler (C2), behind the recompilations | `Tier0ProfilingStartPercentage` in `bin/jvm.options` |
| `Runs.copyTo` took 8%, interpreted | A deoptimized method with a mature profile also skips C1 | The loops have their own methods, so a new encoding does not deoptimize them. One still traps at a loop limit check |
| C2 got a twentieth of a core in the first second | It has idle priority, and the timer that notices starvation runs once a second on a quiet node. A tenth of the searches' wall time was a wait for the compile queues' lock | C2 has normal priority while a search waits for a thread |
| The block cache's keys took 3% | A record's implicit `equals` is a chain of method handles until C2 inlines it | Explicit methods |

## Each change

Every run had two regions of one node, the stores and the driver on five cores. No answer was wrong. Each row includes the rows above it.

```sh
taskset -c 0-4 bin/convoy bench --node-jvm-option=-Xmx3g --steady-state --regions 2 --nodes 1 --streams 100 \
  --rate 45000 --generations 0 --warmup-seconds 36 --seconds 10 --search-seconds 0
```

| Six builds side by side on 32 EPYC cores, four times | Search p99 of the first 5 s, ms | Of the next 5 s | Median cores in those |
|---|---|---|---|
| Before | 860, 1,667, 1,464, 955 | 503, 2,644, 1,273, 375 | 4.0 |
| Loops in their own methods | 347, 273, 972, 896 | 74, 147, 481, 697 | 3.8 |
| No profiling in the interpreter | 508, 942, 643, 566 | 269, 1,621, 392, 76 | 3.7 |
| Explicit keys, and [no stream pipelines](search-cpu.md) | 367, 844, 865, 531 | 80, 375, 134, 23 | 3.35 |
| Dropped: C1 at the write path's priority | 795, 876, 786, 461 | 36, 652, 522, 78 | 3.6 |
| C2 lifted while searches wait | 602, 356, 256, 522 | 74, 90, 36, 20 | 3.0 |

The product has the last row without the dropped change. With other neighbours it gave 540, 836, 565 and 811 ms, and 336, 624, 661 and 836 with that change; the next 5 s had 8 to 29 ms in all eight runs.
So neighbours matter as much as a change, and each build kept its cores. Only the first change and the sum are resolved.

On five Intel cores of a busy machine at 36,000 events/s, the first 5 s had 366, 320 and 313 ms before, 192, 336 and 250 with the loops, 141, 416 and 281 with the option, and 220, 225 and 290 with the keys.

**The option shows no gain in p99.** It stays because of the logs: with it, C1 compiled the decoding loops within 0.6 s in three of three runs. In the next run after the option and the loops, the interpreter had 5% of the searches' samples, against 34% before.

## When it happens

| Case | Worst search p99 of 5 s, ms |
|---|---|
| A JVM's first seal, its second, and then a pause without a seal; Intel, one run | 166, 40, 25 |
| The pause without any seal; EPYC | 85, 81, 20, 63 |
| A first `_forcemerge` of all streams under the load; EPYC, before | 810, 1,943, 1,246, 665 |
| The same with all changes above | 964, 864, 1,775, 820 |
| The same at 24,000 events/s on Intel, with three cores for the follower alone; one run | 14, 19, 13, 256 and 48 in successive intervals. The 256 was not traced |

Most of the cost is thus paid once per JVM. In the EPYC runs under load, both nodes sealed on the same five cores, which were full for 20 s. Idle priority does not protect one process from another's scheduling group.

## What stands in the way

The first second still needs three times the steady CPU time, spread over hundreds of methods in C1's code. The largest parts are geo points decoded from rows (14%), and the block cache's eviction policy (11%).

| Option | Why it was not built |
|---|---|
| Replay a node's sampled searches after its first seal | It would probably bring the first seal down to the second. It helps only if traffic stops, the JVM's first seal follows, and traffic returns at once at its full rate, as in this benchmark. Otherwise real searches do the same as shards are sealed |
| A cheaper eviction policy | At most that 11% of the first second, and 6% later |
