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

## What remains

- The repository operations are not in the simulator, and have not run against Amazon S3. Virtual-hosted addressing is untested.
- Not measured: the throughput of a snapshot and a restore, the write latency beside them, and a snapshot of 70,000 shards, whose root must fit one object.
- An independent tester's open findings are `undelete-2` to `undelete-4` in `bugs/`.
- One node copies a whole snapshot. `ShardJobs` already divides a restore among nodes, and could do the same here.
- A snapshot trusts the objects that it shares. `_cleanup` could list them, and make the next snapshot copy a damaged shard again.
- A corrupt latest catalog blocks the listing of the repository. The roots have the indices, so a repair could rebuild it.
- `_erasure` names repositories, not the snapshots that hold a deleted document.
- A successor cannot delete a lost cluster's snapshots one by one.
