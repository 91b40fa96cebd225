# Snapshot repositories

## Problem

The only backup stopped a region, and [undelete](undelete-and-restores.md) keeps its data in the bucket that a disaster would destroy.
`docs/snapshots.md` describes the result.

## Decisions

### A repository holds copies of stored commits

A commit in the live store is already a checksummed manifest of immutable chunks, and a restore already copies one. A snapshot therefore
flushes, pins the commit and copies its missing chunks. Pinning commits in the live bucket instead would cost no copy, but would not survive
that bucket, and would keep erased documents in the store whose report promises otherwise.

A follower learns the end that a shard needs from a read of its primary whose staleness is below the snapshot's age. The same rule serves the leader.
The root takes its mappings from a state that is newer than every commit. A change of epoch or completeness fails the attempt, because a merged tail can
move events between two shards that were copied at different times.

### No lock in the repository

| Option | Why not |
|---|---|
| One shared catalog with conditional writes | Not every S3 server has them, and a paused deleter can still remove an object that another cluster has just reused |
| A lease object | Depends on clocks, and a paused holder outlives it |
| **A directory per `cluster_uuid`, whose writer the cluster's Raft log orders** | Chosen. Clusters share no object, at the cost of one full copy each |

Each attempt has the number of the state version that started it, and commits by writing a catalog under that number. `RepositoryRules` explains why
a replaced attempt that still runs is harmless. `RepositoryAttemptTest` resumes such attempts at random store calls, and checks every listed snapshot.

An undetected copy of a cluster has the same UUID. The controller remembers the key of its last catalog, and an attempt refuses any other; two
that begin from one base list again after writing, and at least one withdraws.

An aborted or failed creation becomes a removal of its own snapshot. That removes the state "failed, but perhaps committed". A removal is never
abandoned for a transient error, because it may have deleted objects.

### What `SUCCESS` means

Release 0.4.0 called a snapshot `SUCCESS` once its own steps had succeeded. Model testers then got empty and unrestorable ones in three ways: a second resolver of names, shared objects that nobody
looked at, and copies that health did not count. The rule is now that the snapshot has what a search of the expression reads, and could be restored when it ended.

| Data | Check | Why not more, or less |
|---|---|---|
| Names | `TargetResolver`, also over a snapshot's own catalog | Refusing aliases and backing indices would have needed the same resolution |
| The last commit of a deleted index | Every byte, before the copies go | It happens once per byte, and is the last chance of a repair |
| Objects shared in a repository | Every manifest and size, and 1 GiB of content | Every byte would make each hourly snapshot read the whole repository |
| Deleted copies without a store | Asked at each health request, listing and running restore | A recorded loss would outlive a disk's return |

### Repositories are not mirrored

Clients name endpoints in each region's files, and a mirrored policy would have to choose a cluster after each failover. A user who wants snapshots to survive the loss of
a region defines the policy in two regions.

### A restore raises the epoch

A commit's marks name the branches that wrote it. In a new cluster, writes of epoch 1 would sort before the restored writes of epoch 3. Rewriting the marks would change
files; the leader instead succeeds itself in a higher epoch, by the existing handover.

### Credentials have no default chain

The SDK's chain would ask the metadata address whenever keys were missing, also in tests. Each provider is named in the node's file with its endpoint.

## Tests

`RepositoryTest` has incremental snapshots, deletions, a killed node and policies. `DisasterRecoveryTest` takes a snapshot on a follower under load, kills every region,
and restores into a new cluster with a follower. `RepositoryFaultTest` kills or demotes the owner during snapshots, restores and deletions. `ObjectStoreTest` repeats the basic steps on MinIO.
`S3CredentialsTest` uses a mock on the loopback interface.

One node on three cores of an overloaded machine gave these times, in one run with S3Proxy:

| Case | Time |
|---|---|
| First snapshot of 1,040 shards with 3 events each | 64 s |
| The same shards, unchanged | 0.9 and 1.5 s, with no byte copied |
| Their restore, and the deletion of the snapshots | 27 s and 6 s |
| 8,000 empty shards | 0.7 to 1.4 s |

`system-tests/history/check_snapshots.py` passed with three regions of one node (seed 155, 76,224 events) and one region of three (seed 156, 50,730 events).

## Measurements

`benchmarks/faults/measure_snapshots.py` on one node and S3Proxy. All figures are measured.

**Unchanged shards,** at ade1dda2, on four cores of a machine at a load average of 170. Of 400 streams with 175 generations, 20 had one event in each.
The first snapshot took 16.1 s. Three further ones took 5.7, 5.3 and 4.9 s, copied no data and wrote a root of 3.25 MB. With data in every shard the root has 20 times the commits; that was not measured.
Two attempts at it ended in the load. The first did not flush each generation, so 63,000 shards awaited their upload in a heap of 4 GB, and the snapshot requested all their flushes again after each timeout.
It now has 2,000 outstanding. The second ran out of time at generation 163.

**The check of shared objects,** with `--streams 20`, so that all 3,500 shards have data, at a load average of 30. Three unchanged snapshots took 0.82, 0.69 and 0.62 s on 0.4.0,
and 2.1, 1.8 and 1.7 s with the check. Each build ran once, one after the other. The shards were small enough to be read whole.

**Transfers,** at 1a1551d9, on eight cores of an idle machine: four for the node, with a heap of 4 GB. The index had 1.1 GB, and the load was 100 bulks of 50 events and 100 searches a second.
Each row is one cluster, with two runs after a warm-up.

| Snapshot, of 1 Gbit/s | Restore | Bulk p99 in ms: quiet, snapshot, restore | Growth of anonymous memory in a run |
|---|---|---|---|
| 59%, 59% | 75%, 73% | 4.6, 8.8, 11.0 | Up to 472 MB, and released in the next quiet period |
| 60%, 57% | 73%, 87% | 4.4, 6.9, 8.7 | 7 MB |
| 56%, 68% | 73%, 74% | 4.7, 6.6, 8.9 | 6 MB |

Both miss 80% and 1.2 times. A restore crosses the link twice, so its data rate is half of that column. The node used 0.6 to 0.75 cores, so CPU is not the limit.

- The searches had `max_staleness=0`, whose wait of 130 ms hid any effect: their ratios of 0.97 to 1.03 show nothing. The program now sends plain searches.
- The copying threads had just been given background priority. That was not measured by itself.
- **A guess for the throughput, not measured.** All eight chunks in flight are read at once and then written at once, so each direction idles half of the time. Admitting only half of them to the read would overlap the two.
- **A guess for the latency.** The store shares the node's disk in this setup, so its writes may delay the log's fsync; a restore also syncs its downloads.

**Again at a472b6b9,** with plain searches, `--megabytes 1400` and three runs after a warm-up. Snapshots used 52%, 58% and 60% of the link, and restores 67%, 71% and 71%. Anonymous memory grew by 11 MB in all.
The p99 of bulks was 12.6 ms when quiet, 29.3 during snapshots and 29.7 during restores; that of searches was 7.3, 14.8 and 14.9. The virtual CPUs waited 115 s for the host in these 255 s, which probably raised all six.
Overlapping the reads and the writes was not tried.

## What remains

- The repository operations are not in the simulator, and have not run against Amazon S3. Virtual-hosted addressing is untested.
- The two misses above. The root must fit one object of 64 MiB.
- One node copies a whole snapshot. `ShardJobs` already divides a restore among nodes, and could do the same here.
- Above 1 GiB, a snapshot reads only a sample of the objects that it shares ([known-18](bugs/known-18-snapshot-shares-damaged-object.md)).
- A deletion does not see another cluster's restore of the same snapshot.
- `_erasure` names repositories, not the snapshots that hold a deleted document.
- A successor cannot delete a lost cluster's snapshots one by one.

## Rules and their classes

The shards flush, and one data node copies and verifies the objects that the repository lacks. An unchanged shard, such as that of a sealed generation, costs a read of its manifest and a listing.

The entries of `convoy-conflicts` follow a restored index. They are [erased](../docs/tail-recovery.md#conflicts) only by deletions after that stream's restore,
so the order of the restores does not matter. Under another name, the stream keeps every entry.

| Class | Job |
|---|---|
| `RepositoryEntries`, `RepositoryOperations` | The controller's records, attempts and schedules |
| `RepositoryRules`, `GarbageRules` | The layout, and what an attempt may write and delete |
| `RepositoryAttempt`, `SnapshotCapture` | One attempt, and its copying of shards |
