# What idle shards cost outside replication

## Problem

At full size, 200 home nodes hold the state of 67,200 shards, of which 400 are written. One millicore on each node is 0.7 us per event. In the [fifth run](where-the-time-goes.md), virtual threads took a quarter of home's CPU time,
and a zone's loss cut writes to 16-34% for 10 s. The aim: no change of one node, index or deletion, and no periodic task, takes time for every idle shard.

## Method

- **Cluster.** Home had a controller, six data nodes in three zones and a node without data, and east had one node. They held 21,200 sealed and frozen generations of 400 streams, or 10,600 copies per data node.
  All shared six cores of a busy machine with two MinIO stores, without TLS, and kept their data in memory. CPU times are per thread, from `schedstat`, and profiles from async-profiler.
- **Controller.** `HistoryScaleBenchmark#measureZoneOutage` and `#measureRebalancing` run the real controller with 67,200 shards in one thread, and report the CPU time of each batch. A batch includes encoding its delta and applying it once.

## Changes

Each row compares builds that differ in that change, unless it says otherwise.

| Change | Measure | Before | After |
|---|---|---|---|
| Frozen shards are elected after the others, 500 per tick ([stalls-9](bugs/stalls-9-frozen-elections-delay-written-shards.md)) | The batch that elects the written shards when 66 of 198 nodes die, ms; three zones in turn | 726, 2,112, 2,231 | 86, 82, 79 |
| | The cluster's slowest bulk when a zone is killed, ms; alternating controllers, 20 bulks a second | 1,277, 1,560 | 318, 537 |
| A node's change tests outlines instead of all shards | All batches of the zone's return, ms | 1,175-1,219 | 92-127 |
| A round of rebalancing resumes a bounded scan ([fleet-2](bugs/fleet-2-rebalancing-blocks-catalog-poll.md)) | The longest batch while three nodes join 15, ms; the same moves | 763-926 | 12-38 |
| `HiddenIndexSweeper` forgets deleted indices ([stalls-8](bugs/stalls-8-sweeper-keeps-deleted-indices.md)); against 9377aa91 | Millicores of virtual threads on a leader with 4,000 shards, after 20,000 deletions | 5.7, 5.9 | 1.4, 1.5 |
| `CollectionQueue` stays ordered | The same, in the second and third minute after that purge, while the queue drains | 29.5-34.3 | 23.6-28.2 |
| A queued collection skips a removed shard | The same | 23.6-28.2 | 1.7-1.8 |
| An inherited shard's collection shares the listing of its verification | Millicores of virtual threads in 30 s after a restart; three nodes, two runs each | 88-100 | 31-35 |
| Records of uploads share state versions | Versions in 45 s of sealing and freezing 400 generations, with the interval of 200 nodes | 1,354, 1,012 | 705, 706 |
| `SnapshotWorker` visits only the deleted indices without a final commit | Millicores of `snapshots` on a data node, with 9,600 indices that can be undeleted, and four deletions and four node changes a second; one run | 75 | 4.5 |
| A deletion looks up its own snapshot | In that run, its share of the thread that also answers heartbeats, ms per deletion | 12 | Not profiled again |
| No proactive major collections | Millicores of `ZWorkerOld` on a coordinator with 2 GiB, over 300 s; two nodes side by side, then swapped | 7.5, 4.1 | 0.7, 0.6 |
| | The whole process | 79.6, 76.3 | 78.6, 75.2 |
| A scrape visits each copy once, and the policy check only outlines | Millicores of `admin` with a scrape every 15 s; a data node and the node without data, one run of different builds | 3.3, 0.9 | 2.5, 0.7 |

**The gain of the collector's option is within the noise of the whole process.** It stays because of its size on a fleet of 39 home nodes. There, lightly loaded nodes marked their heaps every 22 to 45 s, for 0.3-0.6 s each time,
and that time grows with the state. The heap now fills to 70% before a minor collection, as a primary's does. A major one still runs every five minutes, because only it frees unreachable native buffers.

Four bounds have tests but no measurement of their own:

- A node that hangs loses 500 frozen primaries per survey round, and all others at once.
- A round moves at most 100 primaries of rolled-over generations from or to one node. Balancing 5,600 takes five minutes instead of one.
- A new primary of a write index verifies nothing for 10 s. In one profile, its listings had taken 0.55 s of CPU time in the first 3 s.
- The six-hourly listings of collected shards are spread by a hash. No shard waits longer than before.

## Why the promises hold

**Elections.** A frozen shard takes no write, and its backups answer reads without a primary. Until its turn, which is 4 to 9 s away for the last of 22,000 (calculated), health shows it as red and an update of it waits.
A shard that unfreezes meanwhile moves to the front. The queue is derived from the placements, so a new controller continues it. A node that returns with an outdated disk still loses all its terms in its registration.

**Erasure.** The first plan was no collection for an inherited frozen shard. That would bring [garbage-4](bugs/garbage-4-promotion-forgets-rolled-back-objects.md) back: a shard can freeze while its store refuses the deletion of a rolled-back tail.

| Option | Verdict |
|---|---|
| Skip frozen shards | Loses that deletion |
| Skip those whose `collected_start` has reached their end | It does not name the commit that was collected, and a repair can replace that. Not built |
| Collect only if the verification's listing shows another object | Chosen. garbage-4 had rejected it, because `_erasure` would stay pending five times as long. An erasure request now moves the shard to the collection queue, and is pending until that has run |

**State versions.** A minimum interval between the responses to nodes [was rejected](state-distribution.md#left-alone), because it adds to the staleness of followers. The controller instead holds the records of uploads and collections for up to 1 ms per node,
at most 250 ms. No read or write waits for them. Only 24 wait at a time, so the interval cannot limit a preload. A version costs a node without copies about 0.5 ms.

## The inventory

These run per period or per state version, and take no time for a frozen shard. That was read in the code, or seen in profiles of the idle cluster and of 400 rollovers with their seals.

| Where | Tasks |
|---|---|
| State listeners | Heartbeats, `StreamChanges`, `TimeRangeReporter`, `DeletionLog`, `DeletionChecker`, `KeyExpiry`, `PositionRecorder`, `RecoveryScheduler`, `CompactionScheduler`, `StoreMaintenance`, the snapshot and repository workers |
| Timers of a node | `ErasureSweeps`, the term directory, `ShardSampler`, `LoadSampler`, the monitors of disks, clocks and local snapshots, the claim of the store's prefix |
| Controller | Retention, lifecycle, `Freezer`, retry windows, `ShardExpiry`, `SearchScaler`, the surveys, failover messages and catalog polls |

The idle node without data took 11 millicores, and a data node 43, of which 9 were the compilers.

## What remains in proportion to the shards

| Work | Cost |
|---|---|
| The scrub reads every file, at 8 MiB/s or 128 files a second | 2-3 millicores with small files. It is a promise |
| A scrape visits each copy once | About 13 ms for 10,600 copies, on `admin` |
| A new primary verifies each shard, 10 a second | 15-35 millicores, for six minutes with 3,500 shards. Most of it is the S3 client |
| It lists each collected shard again after 5 to 10 minutes, 50 a second | Not measured. A lower rate would break the ten minutes in which a late write is deleted |
| `selectShardsToRecheck` decodes a node's primaries every five minutes, and one node lists all directories every ten | Not measured |
| The controller passes all deleted indices twice a second, for their expiry and for restores | 6 ms each with the 9,600 of a day |
| A change of a policy or of the role recomputes all retention deadlines, 10,000 per tick | [0.3-0.4 s](frozen-generations.md#what-remains-in-proportion-to-the-history) |
| A scan passes all outlines while a frozen one matches: during a zone's elections, or while a policy is broken | Included in the first row of the changes |
