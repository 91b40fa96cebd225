# Merging tails by origin

## Problem

The first release re-applied a tail's operations one by one and compared document contents to decide conflicts
([that design](tail-recovery.md)). Client histories recorded on real processes showed five faults.

| Observation | Cause |
|---|---|
| A create that was retried on the new leader and then deleted came back. A tail's update overrode a later A-B-A sequence | Equal content was taken for "unchanged" |
| A delete that answered 404, because its document was in a tail, had no effect | Nothing recorded that the delete was later |
| After one leader mapped a field as float and the other as long, `max` was 1,085,276,160 | The fast-forward did not compare mappings |
| Two versions on two leaders had the same `_seq_no` and `_primary_term`. After a restore, 100 of 350 events had the ids of other events | Terms and sequence numbers repeat |
| Retried creates stayed twice after a forced promotion, or with a region's clock ahead | Duplicates were looked for by epoch number and wall clock |

100,000 simulator seeds had found none of them. The simulator had its own short merge, and its records had no documents.

## The rule

An executable model of three clusters (1,039,044 states searched exhaustively) gave the rule: join current records by origin. It also
gave a counterexample for each simpler variant.

| Variant | Counterexample |
|---|---|
| The last writer wins the whole document | An update of one field reverts the other leader's update of another field |
| No-ops are not logged | A delete that finds nothing misses the put in a tail |
| Each merged record raises the marks | An interrupted merge covers a put that it never stored |
| Fast-forward whenever the leader has not written | A leader that only followed a delete appends the put that preceded it |
| A holder swaps its copy at the shared prefix | The leader then loses its disks, and the write with them |
| A duplicate is removed at once | The only remaining copy is lost with the leader's disks |

## Where the branch is stored

An epoch and an incarnation take 13 to 17 bytes as varints. With 400 streams a record has two or three events of about 32 B, so a full
header would have added about 15% to every cross-zone byte (calculated).

| Option | Verdict |
|---|---|
| A log entry of its own that begins a branch | It would take a sequence number, and a promotion would fork every old generation |
| An index into a table of branches | One byte per record, and the table must be agreed across a fork |
| The first record of a branch names it, and later ones have epoch 0 | Chosen. A record is 1 B shorter than before (`BranchRecordTest`) |

The price is that a record cannot be interpreted without the log's lineage. Generated ids leave the epoch out, because every promotion begins
an incarnation. They still grow from about 19 to about 28 characters in HTTP responses.

The design gave a released operation its term as incarnation. Ids and `_primary_term` keep that, but origins and marks drop the term. The first
release logged re-applied origins without one, and such an operation would otherwise have lost against an older operation of its own epoch.

## Where origins are stored

| Option | Verdict |
|---|---|
| Each operation stores the id's complete origins | Every create would look for a tombstone, and an update would repeat about 20 B for each field that was ever updated |
| Tombstones as deleted Lucene documents | A new segment format, and released segments have none |
| Derive them: an update stores its paths, and a merge folds the id's operations | Chosen |

Only joined records store origins. The fold follows the chain of replaced documents back to the last put, and finds deletes and no-ops in a
sorted array per segment. That array takes 8 B per tombstone and is built when a merge first asks. A segment whose operation count equals its
document count is skipped. The same structure lets a logged no-op keep the document's `_seq_no`, as clients expect. A fold takes time in
proportion to the updates since the last put, and compaction must write its result as a joined record.

## Deletes in streams

The model does not log a delete that finds nothing while another generation holds the id. That needs a lookup in other shards on the write
path. Instead, each record keeps the origin and timestamp of the last operation that stored or deleted a document, and only that counts across
generations. A delete that names the wrong backing index then has no effect elsewhere, which is also what a single cluster does.

The holder used to be released only after the duplicates were removed. Now the removal waits for a follower to hold the later copy, so two shards
could wait for each other. The removal is therefore a task of its own, after the release.

## Two indices of one name, and joiners

The first plan was to log the other index's marks as they are. But a leader logs joins into that index in the same branch in which clients write
to this one, so the mark would have claimed operations of this shard that may still be in a tail. Only branches that are the origin of a record are
taken over.

A joiner's documents become new writes, which are not idempotent: repeating a page after a crash would undo a client's delete. Each page therefore
logs its progress as a mark of a synthetic branch, in the same record.

Seeds 1004320 and 1041940 at 68f96b46 reported marks that cover a write without its record. The first guess was a skipped page. In both, the joiner
had deleted the id again before it joined, and a joiner's tombstone is not stored, so the checker was wrong. It now accepts a missing record only if
the marks also cover such a delete, later in the same log.

Seed 2244680 undid an acknowledged delete. A joiner was promoted before any leader had adopted its index, and took the group's writes in it. The next
leader still saw a joiner's index, so it ignored the tombstones and stored the documents as new writes. An index now stops being a joiner's as soon
as it is visible on a leader (`JoinerIndexTest`). Its earlier tombstones then count too, as they already did on that leader.

Three seeds (2287990, 2158295, 2212025) reported a fast-forward that violated the mapping. The simulated join had stored a field without mapping it,
which the real parser never does. `TailImportTest` now shows the real behavior, and the simulator imitates it.

## Generated ids of the other index

A generated id names its shard, but only an index that knew the id's UUID read it that way. Until the catalogs had merged, the new leader's index
therefore routed the other index's ids by hash, and afterwards by their shard. With five shards, four of five deletes in that period missed their
document, and a put left a second document that no get could reach. The routing of an index must never change.

| Option | Verdict |
|---|---|
| The merge moves records between shards | Origins and marks count per shard, so a moved record would order wrongly against later writes |
| Refuse such writes while the index is incomplete | `accept_loss` ends that period before the merge, and a restore can go unnoticed |
| Every well-formed generated id names its shard | Copying a one-shard index into a larger one would fill one shard, and stored client ids that happen to parse would move |
| Indices of one name and shard count share 24 bits of their UUID, and an id with those bits names its shard | Chosen. Ids keep their length, and two such UUIDs are equal with probability 2^-40 |

An index of the first release has no such tag. With several shards it is adopted under a new name, as that release did (`MergedRoutingTest`).

After a restore or `accept_loss`, a leader that does not know of such a merge can purge the index that was hidden. Its deletes then missed the
documents that the visible index had taken from it, so the merge now asks it for those ids. Its marks can also cover the other index's origins by
accident, since one branch logged in both, and a purge then dropped a write silently. A version that the other index's purge displaces now
goes to the conflict stream, unless the hidden index had only merged it.

## Erasing conflict entries

A hook in the delete path would have to know whether an id has entries, and would lose the erasure in a crash. The primary of the conflict stream
polls the shards that have entries instead, and looks ids up only where the log has grown. A cluster without conflicts sends nothing.

## Large documents

A page was 128 KiB of the log, on the assumption that sources are about ten times that. Repetitive documents of 330 KB take a few hundred bytes in
the log, so a tail of 750 of them ended every start of a holder with a 1 GiB heap in an `OutOfMemoryError`. Smaller pages would not have helped, since
one record can hold a whole bulk. Every place that collected sources now stops after 1 MiB of them (`LargeDocumentMergeTest`).

| Step | Change |
|---|---|
| The holder's page | It can end inside a record, and so can a joiner's progress mark |
| The join | The leader's own versions count too, because small offered documents can displace large ones |
| Lookups for duplicates and erasure | They return a hash of each source. The primary that removes a duplicate writes its conflict entry |

One document can still have 32 MiB. Limiting all joins to what such pages allow would have made 400 small shards wait for each other's round
trips. A page above 1.5 MiB therefore needs a second, scarcer permit, and the holder sends it only once the leader has that.

## What it costs

A join moves more bytes than re-applying did. These are the cross-region bytes of `TailBytesBenchmark` against the minimum, measured once each.

| Events on the new leader | First release | Now |
|---|---|---|
| 0, a fast-forward | 1.00x | 1.03x |
| 1,000 | 1.40x | 2.74x |
| 100,000 | 1.27x | 2.16x |

In the second row, an event takes about 64 B to the leader as zstd-compressed JSON, 75 B to the other follower as a record with an explicit id and
an origin, and 38 B back to the holder as the same record compressed. The first release sent the holder's log records and had the holder encode the
result again. Both tricks depend on replaying operations from history, so they were removed. Streams normally fast-forward, which made the simpler
protocol the better trade. A table of branches per record would save about 13 B of the 75 (calculated).

No small change comes near the first release. Deriving a generated id from the origin would lower the second row to about 2.4x, and compressing the
other follower's stream to about 2.2x (both calculated). The first changes the record format and the second the hot path of following, so neither
was built. `TailImportTest` bounds the compressed bytes to the leader and back to the holder.

## Duplicates that stayed

Once the simulator restored and promoted whole regions, about 1 seed in 500 kept a duplicate. The removal had been scheduled only by an import.

| Trace | Fix |
|---|---|
| A leader imported a follower's tail and was replaced before the removal. Its successor already had both copies, so it imported nothing | Every backing index with a tail source has a mirrored flag, and a promoted cluster checks the flagged ones |
| The promoted cluster's own log had a tail that the previous leader lacked, and the mirrored time ranges did not cover it | A report that shows a former leader lacking this log's operations schedules the removal from the fork, which first widens the ranges |

A check that the later copy is in two regions at each removal first failed in 13% of those seeds. The product was right both times that the check was
corrected: it had counted neither copies from the store nor joined records.

## Evidence

`RandomMergeTest` runs the real engine through 11 failovers per seed, with nested updates, interrupted merges and unapplied writes, and compares
it with one map. The simulator runs the same merge code and checks every id against a sequential model. On its first run it found duplicates in 7 of
300 seeds, because the controller did not yet schedule the separate removal task. `MergeMutationTest` reverts one rule at a time.

Purges and horizons are not built, because nothing drops tombstones yet.

## Rare cases of a join

A follower writes its local and unfollowed indices in a branch of its own, just above its leader's.

If a tail has changed a document whose repeated create got 409, the result depends on whether another former leader deleted it in between. That shard's merge waits until
those leaders are reachable. After `accept_loss` it keeps the create's source for a late delete.

If two leaders each created a plain index with the same name and shard count, the two are joined by id. The generated ids and tokens of
both stay valid. Indices with several shards are joined only if both were created at feature level 2; otherwise the holder's is
[adopted under a new name](../docs/catalog.md). The documents that a cluster took before it joined a failover group are stored as new writes, and its deletes have no effect.
In an index of the leader they count as written when the leader adopted them, also if a later leader repeats the merge. A cluster that is restored to before its join
brings back no index that was deleted since, apart from what it has written there after the restore.

Each step of a merge reads about 1 MiB of sources, or one larger document. A node merges up to 64 shards at once, but only one per GiB of heap
while their documents are larger than that.

`cluster.max_shards` does not prevent the creation of `convoy-conflicts`, and a merge rolls over its write index if a changed mapping refuses an entry.

## Bytes of a merge

`TailBytesBenchmark` runs three one-node regions with the default links, and a shard with 100,000 shared freight events and a tail of 100,000. It
counts cross-region bytes from the former leader's restart until every region has every event. The difference is what following those events
costs: 32 B for each region that lacks one.

| Events written on the new leader | Merge | Cross-region bytes (measured once) | Against the difference |
|---|---|---|---|
| 0 | Fast-forward | 6.6 MB | 1.03x |
| 1,000 | Join | 17.8 MB | 2.74x |
| 100,000 | Join | 20.9 MB | 2.16x |

A stream's shard also needs a join if duplicates were removed from it, or a create of one of its events got 409, before its last holder returned.
