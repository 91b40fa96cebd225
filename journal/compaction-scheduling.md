# When and where history is compacted

## Problem

No history was ever dropped. Twelve million updates of 100,000 documents turned 13 MB into 653 MB, and deleted text stayed in every copy and bucket.
Retention leases had protected nothing, and elections, rollbacks and merges all assumed that any position could be read again.

## Who decides, and who works

| Option | Verdict |
|---|---|
| Each copy compacts by itself | Three or more times the CPU in each region, and the copies' files differ, so a new primary uploads everything again |
| The leader compacts, and followers import the files | Sends every event across regions a second time |
| The controller orders each compaction | It would need the garbage counts of 70,000 shards, and followers would need the order mirrored |
| The leader's reset record is the order, and each region's primary works | Chosen. The log already reaches everybody, and a restart finds the order in the copy's files |

The controller keeps two numbers per shard: since when it has had garbage, so that restarts do not postpone an erasure, and up to where the store is
collected. The second was needed because a failed collection used to wait for the next upload, which a sealed shard never makes.

A primary compacts only below its stored commit. Otherwise a refused copy would download a commit from which it cannot continue. For the same reason a
cluster without a store never compacts. Dead copies are not waited for, since a cluster of three nodes could never replace one.

One wrong assumption was that only an active primary uploads. If the store loses a compacted commit while a voter is empty, the primary cannot become
active without that voter, and has no history to send it. An elected primary therefore uploads, even if it is still `stale` from a rebuild.

## Triggers

A compaction rewrites the live documents. At a garbage count of half the live count, it rewrites two documents per update, and the shard holds about 1.5
times its documents (calculated). The erasure delay of 12 hours makes a large shard with a trickle of deletes rewrite itself twice a day.
A follower keeps the first reset that it has not reached as its target. With the newest one, a follower that is slower than its leader would never arrive.

Twelve million updates of 100,000 five-field documents, at about 54,000 a second on two regions of one node, gave these sizes of the leader's copy (measured once, on a
shared machine). The follower's were within 5%.

| Moment | MB | Against the first load's 6.1 MB |
|---|---|---|
| Median during the updates | 13.5 | 2.2x |
| Peak of each two million updates | 17 to 19, and 26 while the JVM warmed up | About 3x |
| Ten seconds after the last update, and after `_forcemerge` | 4.0 | 0.66x |

The peak held the updates of two compaction cycles, so it followed the update rate, which a lower trigger would not change. Writes now wait for a running
compaction once the garbage passes a limit. These runs sampled the size eight times as often (each measured once, on a shared machine):

| Limit, as a multiple of the live count | Updates a second | Median MB | Peak MB of each two million updates | Bulk p99 and maximum |
|---|---|---|---|---|
| 1.75 | 54,000 | 10.6 | 18.7, 17.8, 16.2, 17.1, 15.7, 25.7 | 0.10 s, 0.8 s |
| 1.5 | 47,000 | 10.2 | 24.0 while the JVM warmed up, 15.6, 17.4, 17.8, 13.8, 18.2 | 0.18 s, 1.6 s |
| **1.5, also for the first 4 s of a wait** (two simultaneous runs) | 45,000 | 9.5 and 9.7 | 15.4 and 15.9 while the JVM warmed up, then 13.7 to 14.0 | 0.17 s, 1.9 s |

Lowering the limit was a wrong guess. The remaining peaks came while the compaction waited for the retention lease of a follower that was current.
With that wait included, the peak of either region is 16.0 MB: 2.6 times the first load, or 3.8 times the compacted 4.2 MB. The cost is that a follower
that stops can delay the writes of such a shard once, for about 4 s.

The peaks were expected to come from pauses of a second between steps. Without the pauses, a run on a busier machine still peaked at up to 22 MB, with a median of 11.6, so that
gained nothing measurable. At this rate every document is replaced within two seconds, so the updates that arrive during one compaction are enough to explain them.

## Purges

A purge is a high-water mark of a branch in epoch 0. A record type of its own would have needed a place in the lineage, in segments and in three messages,
whereas marks are already logged, merged and kept by compaction. The rules come from the model in [merging by origin](merge-by-origin.md).
The scan for ids that a holder lacks runs only if the holder has compacted beyond the fork, because its tombstones are otherwise still there.
An index that was merged with another is never purged: the hidden one is merged again after each promotion, and would bring deleted documents back.

## What the simulator found

Half of the scenarios now compact within seconds. The first 2,000 seeds lost acknowledged writes twice, for one reason. A holder whose fork was compacted
could not roll back, so it imported the leader's commit, which predated the merge of its tail. The holder refused to install it, but the commit
was by then its own region's. A later rebuild inside the region took it without any check. A commit now carries its marks, and
one that does not cover the primary's is not imported. The leader uploads as soon as such a holder asks for the fork.

The document checker gained three exemptions, each within the documented limits. After a restore or an accepted loss, a write that a later purge had not seen may have no effect.
The first version of that exemption lacked its condition, and so hid the mutant that purges while tails are outstanding.
A conflict entry may outlive a delete that was purged in a tail. A copy may lack the record of an id below its horizon, which the final comparison still checks.

Two more faults appeared in a larger run. A version went from one index into another of its name, was deleted and purged in the first, and came back when a
third leader merged the two the other way round. A join from another index now drops what the target's marks and horizon cover. And ignoring a former leader's
leases, the first fix of the last row below, let it purge its own tail before the merge. A follower now compacts only once its log has matched its leader's.

## Purges are off

Three fixes of purges between indices of one name were not enough. At cfa9ef49, 3 of 100,000 new seeds broke `DOCUMENTS_ARE_SEQUENTIAL`,
and each had one id in two such indices.

| Seed | Result |
|---|---|
| 8000165 | An acknowledged document is missing |
| 8028620 | A field survives a later delete in the other index |
| 8082030 | An update loses the document's earlier field. It passes without the third fix, 4b263602 |

We did not trace them. Our explanation is that the model has one log per shard, whereas two indices can hold records of one branch, so neither
marks nor a horizon say which index they describe. `Purges.IS_ENABLED` is therefore false. Keeping every tombstone is at least as strict as the design's rule, and removes
one of its limits. The price is that the ids of deleted documents stay, so an index with ever new, deleted ids grows. Sources are still erased.

No release enabled purges, so their code was then deleted, with its simulator model and the checker's exemptions for it. Commit 43a9ebe2 has all of it.

## What only real processes found

| Fault | Why the simulator missed it |
|---|---|
| A rollback onto sealed files began with an empty batch at position 0, which the engine refused for good | Its replacement ignored positions. It now checks them |
| The scan of time ranges threw on a sealed prefix with later operations, so tails never merged | It has no engine |
| A former leader kept its followers' leases, and so erased nothing for 12 hours | No invariant requires a compaction to happen |

## The steps

`CompactionPlanner` selects each step, and any can be interrupted.

1. The leader's primary logs a *reset*, after which no record depends on an earlier one. Its end is the compaction point in every region.
2. Each region's primary stores a commit beyond that point.
3. It waits until its connected copies, its followers' retention leases and its pinned commits have passed the point. A follower also waits until its log has matched the leader's, so that a tail is merged first.
4. A busy write primary hands a generation of 100,000 events to an idler backup. The primary compacts, proves the new rows equal to the history, stores the files, and deletes the
   replaced objects. From 10,000 events on, a follower waits up to eight minutes for the leader's file, and an equal SHA-256 is its proof.
5. The region's other copies download the sealed files, and check their digest against their own log.

A copy or follower that asks for history below the point reports `stale`, keeps serving its prefix, and rebuilds from the store.

A [merge of a tail](../docs/tail-recovery.md) needs no history. If the fork lies below a compaction point, the holder afterwards imports the leader's whole commit, and
only one whose marks cover its own.

No-op updates and deletes of missing documents count likewise, against its documents and deleted ids, towards the trigger for garbage.
If updates outrun a compaction, so that a shard has 1.5 replaced documents per live one and at least 100,000, its writes wait for that compaction
for up to 5 s. A compaction that has waited over 4 s for a copy or a follower delays no write, and the shard grows meanwhile.
