# Undelete and restores

## Problem

One wrong `DELETE` reached every region and bucket in about a second, and nothing brought it back. The only backup stopped a region, and
restoring it on a follower deleted the stream again, because the tombstone outranked it. A model-run trial in the role of a platform lead
named this as the first reason not to deploy. Issue 41 has the goals.

## Decisions

### A restore creates new UUIDs

Reviving the old UUID would have to undo tombstones, marks, tokens and retained copies in every cluster, in any order. A new index with a later
origin needs none of that: mirroring, tails and deletions treat it like any other. Only two merge rules were added. It is never merged by
name, and a stream never adopts a second copy of a generation. The simulator found the need for the second in 1 of 60 seeds.

Files and generated ids carry a UUID, and both must stay.

| Option | Why not |
|---|---|
| Rewrite the files with explicit ids | Costs a compaction of everything, and an id column that the source did not have |
| The old UUID below a `restored_end`, the new one above | A restore of a restore needs a list of ranges, and a merged file spans them |
| **One `source_uuid` for the whole index, also for later files and ids** | Chosen. It is constant through any chain of restores |

Two indices can then generate the same id. Ids are unique per index, two such indices are never merged, and a restored generation generates none.
The restore begins an incarnation, so a sequence number that a partial snapshot has lost never repeats with the same id or `_primary_term`.

A node opens its copies before it has a cluster state. It therefore opens restored ones a second time (`DiskRecovery.reopenRestoredCopies`).
Trusting the id in the files would have saved that, but would accept another shard's directory. A marker file is lost by a salvage.

The first design let a founding voter answer reads while empty, as for any new index. That would have been a wrong answer, so a copy of a shard that begins with a commit waits for it.

### Snapshots are outside the catalog

`DetachedIndex` is a map of its own in the cluster state, and no export contains it. A flag on `IndexInfo` would have met every loop of the catalog merge.

Only the cluster that decided a deletion keeps a snapshot. A follower's copy lags, so its snapshot could never promise every write; and a purge would
have to reach it, or erasure would depend on three records. The cost: after a failover the user switches back first, and if the region is
lost too, the deletion stands.

### The last writes are stored after the deletion

| Option | Result |
|---|---|
| Flush, then delete | Loses what is acknowledged between the two, which under load is always something |
| Block writes, flush, then delete | A state that must be undone when the request dies; a red index or a store outage would block deletions |
| Move the copies aside on each node | Needs a second implementation of elections, to find the log with every acknowledged write |
| **Delete, keep the placement, begin a term** | Chosen. `RetainedDeletions` already kept placements. The new primary takes no write, so its inherited log is final |

A full disk, a limit of the catalog or a join drops copies that still await their upload, and the snapshot then says `PARTIAL`. A failover did so too, until local
snapshots needed their copies on a follower. The deletion's response waits for the upload, so a plain `acknowledged` means that this can no longer happen.

### Without a store, a restore fills an index that looks deleted

The copies stay for the period, as retained deletions. Such a cluster never compacts, so every copy has the whole history and no sealed file.

| Option | Result |
|---|---|
| Each voter links the files into a staging directory, and the publication places the shards there | Replication does not protect staged files, and a node that is replaced meanwhile needs a second path |
| Publish at once, with a commit that names the deleted shard | A purge, a full disk or a failover could remove the source of a published index |
| Rename the retained copies back | Revives the UUID, and allows only one restore |
| **Place the new UUID as a retained deletion, whose commit has no objects** | Chosen. The ordinary rebuild fills it: it links the node's own files of the source and fetches the rest with the requests of a repair. A failure releases it like any deleted index |

A primary that has settled with the source's end and digest proves that a majority has the log. The controller then clears the commit, because later copies and followers
would otherwise try to download it. Three things followed. The simulator found the second in its first 100 seeds, and the system test the third:

- A founding voter that first sees the placement after that would have answered reads while empty. It now goes by the index's source UUID.
- A former leader's retained copies never became idle, because a follower's primary waits for a vouch. That had not mattered for copies that stayed for seconds. They now have an idle group without freshness.
- If the first primary's node was down, its successor rebuilt, abstained as every rebuilt copy does, and waited for that node's vote. An unfilled shard has acknowledged nothing, so its candidate now needs no votes.
  A restore from the store publishes first, and its voters [keep their votes](bugs/snapshot-1-node-loss-blocks-restored-shard.md) instead.

The disk is the cost: with retention of seven days, a seventh more. Writes come first, so snapshots expire early on a node below `limits.low_free_disk`. Ending all of them at once would
lose the newest deletion, which is the one that a user may regret; ending one a second would take hours with 400 hourly streams. A tenth per second ends 10,000 in about 75 s (calculated).

### A successor cannot restore

Lifting this limit is not cheap. A follower's copy lags, so its snapshot is always partial, and a purge would have to be mirrored. Reading the former leader's store needs that
cluster's catalog, and its promise not to collect the objects meanwhile. The former leader keeps its snapshots as a follower, with or without a store, and restores after a switchover.

### One rule for the store

`GarbageRules` has both cases. A directory is garbage if the state does not name its shard, as placed, deleted or being restored. In a placed shard's directory, the roots are the current
commit, the pins and the snapshot's commit; the last matters when a voided deletion brings the UUID back. A restore copies and shares nothing, so no root crosses
a directory. Its keys depend only on the restore, so two nodes may copy one shard at once, and progress inside a shard needs no record.

## Tests

`bin/simulate --undelete` deletes, restores and purges under node, store and region faults: 700 of 700 seeds passed. With local snapshots and the fix of [undelete-10](bugs/undelete-10-mirrored-deletion-drops-tail.md), 4,000 of 4,000 from 155,600,000 did; the code before it had passed 3,000 too. `UndeleteMutationTest` plants four bugs. Random seeds rarely reach the second copy of a generation, so `RestoresTest` has that case.
`UndeleteAcrossRegionsTest` has the issue's first goal, `UndeleteTest` restarts, outages, damage and erasure, and `UndeleteWithoutStoreTest` the local copies.
Every third seed uses those. Its regions keep their stores for the other indices, so only the system test has a cluster without any.

## What remains

- A stream with one lost shard cannot be restored in part. An index of 0.1.0 or 0.2.0 leaves `indices_before_level_3` when it is restored.
- A follower's local indices have no undelete, because only a leader can begin an incarnation.
- A restored generation cannot return into its existing stream. Adoption orders generations by origin, and a restored one has a new origin.
- The catalog's memory budget does not count detached indices. Their number is bounded, and they share mappings.
- The simulator's undelete runs have no fault that destroys data, no `accept_loss` and no generated ids.

## The steps of a restore

The rules are in `protocol.controller.restore`, and `GarbageRules` decides what the store may delete.

1. The data nodes copy the snapshot's objects inside the store, and verify each. `GET /_restore` shows the copied shards and bytes.
   This continues after restarts and outages. `DELETE /_restore/{id}` cancels it.
2. One catalog change publishes the whole stream or index.
3. Its copies download the objects, as `GET /_cat/recovery` shows. A copy on the leader answers no read before that.
   Followers import the index like any other.

After a failover, a restored index and its later writes are [recovered](../docs/tail-recovery.md) like any tail. It is never merged with another index
of its name, and no stream gets two copies of one generation: the returning one gets a `-recovered-` name.
An alias keeps one copy: that with its own name, and among those the original.

Without a store, a restore links the files of the kept copies. Below `limits.low_free_disk`, the oldest tenth of a node's snapshots expires each second, with a warning. A [voided deletion](../docs/catalog.md#merging-catalogs) ends its own.
