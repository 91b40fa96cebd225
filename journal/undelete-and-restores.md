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

`RetainedDeletions.releaseAll` runs before each merge of catalogs and each epoch, and also drops copies that still await their upload. The snapshot
then says `PARTIAL`. The deletion's response waits for the upload, so a plain `acknowledged` means that this can no longer happen.

### One rule for the store

`GarbageRules` has both cases. A directory is garbage if the state does not name its shard, as placed, deleted or being restored. In a placed shard's directory, the roots are the current
commit, the pins and the snapshot's commit; the last matters when a voided deletion brings the UUID back. A restore copies and shares nothing, so no root crosses
a directory. Its keys depend only on the restore, so two nodes may copy one shard at once, and progress inside a shard needs no record.

## Tests

`bin/simulate --undelete` deletes, restores and purges under node, store and region faults: 700 of 700 seeds passed. `UndeleteMutationTest` plants three bugs. Random seeds rarely reach the second copy of a generation, so `RestoresTest` has that case.
`UndeleteAcrossRegionsTest` has the issue's first goal, and `UndeleteTest` restarts, outages, damage and erasure.

## What remains

- Undelete without an object store. The copies could stay for the period, but a restore would have to link their files on each voter.
- Copies that await their upload could outlive `releaseAll`, once no merge step can see a deleted index.
- A follower's local indices have no undelete, because only a leader can begin an incarnation.
- A restored generation cannot return into its existing stream. Adoption orders generations by origin, and a restored one has a new origin.
- The catalog's memory budget does not count detached indices. Their number is bounded, and they share mappings.
- The simulator's undelete runs have no fault that destroys data, no `accept_loss` and no generated ids.
