# Short tails: collector, thread priorities and hops

## Problem

On 200 machines of two cores, a bulk of 1,000 events waits for twelve primaries, so its p99 is about one primary's p99.9. It was 155 ms against a
limit of 100. The histograms `convoy_write_stage_seconds` were added to find out why. In a later run with 67,000 shards they gave, in ms:

| | Receive, parse, route, render | One request to a primary | Its validation | Its commit | Its queue | All twelve |
|---|---|---|---|---|---|---|
| Median | 5.2 | 9.4 | 0.5 | 3.5 | 0.1 | 33 |
| p99 | | 140 | 8 | 34 | 37 | 837 |

No stage is slow. The primaries' threads waited for a core, and G1 paused each for over 50 ms 15 to 23 times in the run, for up to 213 ms.

**The least time** there is about 9 ms (calculated): two round trips of 2.3 ms, two fsyncs of 0.5, 0.5 to validate, and 3 of the coordinator's CPU time.

## Method

`benchmarks/latency/measure_primary.py --regions 2 --rate 40000 --warmup-seconds 36 --seconds 64`: one primary without backups has two EPYC cores and
4 GiB, and uses half of them. Its files are in memory, so disks play no part. Each run has a rollover. Six configurations ran side by side on an otherwise
idle machine, three times. Priorities were set from outside the process, by thread name. No answer was wrong.

## Results (measured)

| Collector | Threads | p99, ms | p99.9, ms | p99 of the rollover's 5 s | CPU, us per event |
|---|---|---|---|---|---|
| G1, before the hops below | Equal | 15, 17, 30 | 34, 66, 63 | 29, 62, 57 | 23.7-26.8 |
| G1 | Equal | 13, 14, 17 | 47, 46, 66 | 45, 47, 46 | 22.8-25.5 |
| G1 | Short slices for the write path | 10, 11, 12 | 55, 52, 63 | 45, 46, 59 | 23.2-26.0 |
| G1 | Background at nice 10 | 10, 11, 12 | 92, 43, 51 | 16, 30, 41 | 23.4-25.8 |
| G1 | Both | 8, 10, 9 | 44, 58, 47 | 40, 59, 37 | 23.5-25.8 |
| G1 | Background at `SCHED_IDLE` | 9, 9, 12 | 29, 22, 148 | 22, 15, 15 | 24.2-26.7 |
| Shenandoah, generational | Equal | 15, 28, 13 | 51, 72, 69 | 52, 73, 73 | 25.7-27.5 |
| Shenandoah | Slices and nice 10 | 8, 8, 8 | 56, 53, 32 | 58, 54, 32 | 26.3-27.0 |
| ZGC | Equal | 12, 14, 14 | 40, 66, 53 | 37, 51, 55 | 22.5-24.8 |
| ZGC | Nice 10 | 10, 10, 10 | 34, 29, 33 | 36, 25, 35 | 22.1-24.9 |
| ZGC | Slices and nice 10 | 8, 8, 8 | 31, 35, 29 | 29, 38, 23 | 22.9-24.1 |
| **ZGC** | **`SCHED_IDLE`** | **9, 8, 8** | **24, 21, 17** | 25, 17, 14 | 22.4-24.6 |

There are two stalls, and each change removes one. G1's remark took 18-72 ms, and ZGC has no such pause. At a rollover, idle priority keeps the compiler, flushes
and uploads out of the way. Either change alone leaves the other stall. ZGC cost no CPU time, although it had no huge pages.

A node uses ZGC, `SCHED_IDLE` and short slices. That combination, with the timer below, was not measured on an idle machine.

## Idle priority without starvation

[cold-primaries](cold-primaries.md) later replaced the return to equal priority by a low weight.

An idle thread gets 0.3% of a busy core. Three things can go wrong.

| Risk | Remedy |
|---|---|
| Under overload no flush or compilation ends, which prolongs the overload | A timer restores the normal priority after 200 ms with under a tenth of a core. Linux allows that only with `RLIMIT_NICE`, so without it the node changes nothing |
| A request waits for a lock of an idle thread | A shard's state lock, update lock and search view lift the background threads before the wait. Other locks rely on the timer, and on the core that the waiter frees |
| A thread inherits the policy of the thread that starts it, and pools start threads lazily | The timer ranks every new thread by its name, which also covers the JVM's compiler threads |

The timer cannot help while the JVM waits for an idle thread to reach a safepoint. The other Java threads have stopped by then, so only other processes
of the same scheduling group can cause that. A service or container has its own group. Nodes under 2 GiB are taken to share theirs, and keep equal priorities.

Search threads have nice 5, because followers that searches saturated fell 30 s behind. That was not measured by itself.

## Hops and fsyncs

| Change | Evidence |
|---|---|
| The protocol loop encodes a small response itself | The stage `respond` fell from 0.20-0.24 to 0.05-0.06 ms |
| Only log frames count toward the loop's limit of one flush per millisecond | `commit` fell from 0.25-0.30 to 0.20-0.23 ms, without backups |
| Idle workers help to validate a request of 256 items or more | Not measured. It applies to small clusters; on 200 nodes a request has 83 |
| A busy log's next segment is zero-filled in the background | On ext4, extending a file by 1 MiB took 1.9 ms at the median and 5.7 at worst, and a commit 0.16. That happened about once a second, and at about the same time on all copies. The gain was not measured in a cluster |
| Standard error is written by a thread of its own | A stalled disk blocked every thread that logged |
| A node coordinates 300 dry-run bulks before it opens its port | CPU time of its first bulk 170-182 to 103-122 ms, of the next 19 13-14 to 10, and up to the 100th 9-11 to 6.5 (two runs each). HTTP, transport and a primary's code stay cold |

## Not done

| Option | Reason |
|---|---|
| Forward a bulk's parts while it is parsed | Parsing takes 0.45 ms of 43. Two parts would save half of that and half of routing, 1.4 ms (calculated), and double the requests, records and fsyncs on the busiest machines |
| One fsync in place of two | The second, of `wal/synced`, tells a torn write from [damage](bugs/residual-15-two-disk-faults-lose-last-group.md), which needs their order. It takes 0.15-0.5 ms. Writing each batch twice would replace it, with a new format |
| Avoid the recompilation at a rollover | A recording showed 58 deoptimizations in that second and about 0.5 s of compilation. Many were in the HTTP layer, which saw its first request that is no bulk. No warm-up of the engine would prevent those, and idle priority hides the compilation |
| A smaller write barrier in the packer | The guess was that storing a grown array on every symbol explained why packing is slower in a node. Storing it only after growth changed nothing: 2.5-2.7 against 2.6-2.9 us |

## Overload

`sustained_overload.py --rollover` offered three times the capacity to nine nodes with ZGC, priorities and 2 GiB each. They shared four cores with each other and with other work,
so a node had about 0.3 of a core. Each column is one run. In the first and the last, every node held exactly the acknowledged events.

| | ZGC as an equal | The same | ZGC at nice -10 above 75% of the heap |
|---|---|---|---|
| Seconds of overload; load average on 32 cores | 300; 198 | 120, stopped afterwards and not checked; 170 | 120; 103 |
| Allocation stalls of the three leader nodes | Not logged | Over 200 each, up to 2.1 s | 0, 4 and 14, up to 0.15 s |
| Elections of primaries; of Raft leaders | 1,013; 4 | Not counted; at least 1 | **0; 0** |
| Rollovers that got 503 | 309 | 307 | 0 |
| Recovery, s | 45 | | 93 |

That is ZGC's cost. G1 stops the other threads when it needs the cores. ZGC's thread was one of ten, took 10 s for a minor collection and 40 for a major one, and ran out of heap.
A higher priority all the time would take one of two cores from the write path during each collection, so it applies only beyond the soft limit.

The last run was shorter and on a less busy machine, so it does not prove the remedy. Stored bulks took 50 s at the median in it, and the acknowledged rate fell to 70% of the capacity.
[Earlier runs](sustained-overload.md) with half the heap and more CPU time had 4 s; the cause was not examined. A node without `LimitNICE` runs ZGC as an equal.

Not measured: G1 under the same overload, and ZGC with every heap budget full. ZGC has no compressed pointers, so objects exceed the budgets' estimates by more than with G1.

## The priorities

| Threads | Scheduling |
|---|---|
| `http`, `transport-search`, `shard-worker`, `id-check`, `request-worker` | From Linux 6.12, they preempt other threads when they wake |
| `transport`, `transport-metadata`, `replication`, `wal-write`, [`write-worker`](inline-turns.md#validation-outranks-other-work) | The same, at [nice -5](shedding-reads.md#following-on-a-saturated-node) |
| `search`, virtual threads | Nice 5 |
| The VM thread | Nice -10 |
| ZGC | Nice -10 while the heap is over 75% full |
| Flushes, merges, compactions, uploads, snapshots, the term directory, scrubbing and the optimizing compiler | `SCHED_IDLE`, while the others leave a tenth of a core |

If background threads get less, flushes and the compiler have nice 0, and the others nice 10 for the first 30 s; `convoy_background_idle_priority` is then 0. A wait for a shard lock lifts its owner.
All nice values are 5 lower if the process may set -15.
`write-warm-up` compiles a primary's code from writes that its node coordinates.
