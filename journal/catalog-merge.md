# Merging catalogs

## Problem

The first release treated the leader's catalog as the truth, and recovered only indices from other clusters. Client histories on real processes showed what that cost:

- East was cut off from home only, and was then elected. It reverted changes that home and west both held: a revoked key worked again, a deleted index returned, and a
  policy that had been raised from 40 s to 365 days deleted 100 events.
- A stream that the new leader had deleted came back with the generations that only the old leader had.
- An adopted stream stayed out of its template's alias, which counted 100 of 201 events and claimed to be complete.
- Two leaders created one hourly index. The second was renamed, so a pattern counted 140 of 100 ids and the alias 40.
- One write to a rebuilt region before it joined made it skip that stream for good. Once elected, it answered with 10 of 111 events.
- One boot of the former leader without its disk made the new leader forget it, and its 100 events were dropped when the disk returned.
- A follower's `number_of_replicas: 0` became everybody's after a switchover and back.

The simulator could find none of these. It never changed the catalog after the setup, and it had its own poller.

## Options

| Option | Outcome |
|---|---|
| Elect the cluster with the newest catalog, as Raft would | Rejected. A restored leader resumes without any election, and an executable model of the leadership rules gives a counterexample in which it overwrites an acknowledged change. It also does nothing without a group. |
| Replay the other cluster's catalog log | Rejected. Raft snapshots discard the log, and a command that was valid on one leader can fail on another. |
| Marks alone: a value that is absent although the marks cover it was deleted | Kept for retention, which would otherwise leave 9,600 tombstones a day. It is not enough for users: a key that the old leader changed and the new one revoked is above the new leader's marks, so it would return. |
| One origin on each template, alias and index | Rejected. Every new stream rewrites its alias, so a leader's automatic change would displace an acknowledged change to another member. Two settings of one index conflict in the same way. |
| One table from a key to the origin of its last change | Chosen. A key names a resource, one member of an alias, one setting of an index, or a deleted name. The values stay where they were, so no reader changed, and one loop merges all four kinds. |

Only the leader merges. Followers still overwrite their catalogs, which keeps a stream's order one that a leader had. That is safe because every poll carries the follower's marks,
and the leader answers only if its own cover them. The same marks show when a majority holds a change, so the acknowledgement needed no new message.

The first release kept one mark per cluster and took versions from the wall clock. A restored leader's next change then covered everything it had forgotten. Marks are now per branch.

A grant counts only after the grantor's changes are merged. A whole catalog cannot be exchanged until every index has its new role, which takes seconds at 100,000 shards, so the leader first asks
for just the changes above its marks.

## Deletions

A tombstone holds a name, not a UUID. In a model of the merge rules, a tombstone by UUID misses an index that the old leader had deleted and recreated. The same model shows that a tombstone which
always wins drops a later leader's acknowledged writes, so it spares an index in which a later branch logged anything.

Only primaries know that, and a write could arrive between their answer and the deletion. The index therefore refuses writes from a new term on, and the primaries of that term report.

Two versions of this were wrong, and both were found by working through chains of two failovers by hand:

- The first compared a tombstone with each generation's own origin, and treated the current write index as a special case. Every promotion rolls every stream over, so an intermediate leader's empty generation was later
  than the tombstone and kept the stream alive. Each generation now carries the origin of its stream.
- The second decided from the leader's own shards, and relied on other holders offering the index again. A member that had already reported does not; it mirrors the deletion, with the writes that only it held.
  The deletion now waits for the tails of such members.

That wait blocked the index's writes for good if the holder's region went dark. Ending it on `accept_loss` would need a second call if the deletion arrived later, and sparing the index would undo
the deletion. Instead, after 10 s without an answer the leader requests the member's report again and deletes the index. That alone loses the writes, because a member that already follows the epoch
keeps mirroring while it reports. A member whose catalog was outstanding at a deletion therefore gets none until it has handed over its own (`DeletionHolders`).

## Plain indices of one name

The direct way is to make the other cluster's index a tail source of the leader's. The holder then needs a new rule for how long to keep an index that the leader does not list, and one cluster can hold tails of
both UUIDs. Instead the leader adopts the index under its own UUID and hides it. Its tails are recovered and followed like any other's, and the leader joins it into the visible index locally.
The price is that the hidden index stays on disk until the visible one is deleted. It holds the lag window's documents, or a joining cluster's.

A cluster that joins a group uses the same path. It turns its indices into followed ones under a mark that nobody else has, and its next poll makes the leader adopt them. Without a group, local indices are a
documented feature and stay local.

## Overrides

Keeping overrides out of `IndexInfo.settings` would have changed every reader of a setting, and nodes of the first release would have ignored them during an upgrade. The field keeps the effective values instead,
the catalog's values of overridden keys are stored beside it, and the export puts them back.

## Names

A hash of the branch in every backing index name would be simplest, but it changes `.ds-NAME-000001`, which scripts and examples use. The branch that begins a catalog keeps the plain names. A joining cluster's plain
names can collide with them, and get the suffix of any other collision at adoption.

## What the simulator and recorded clients found

The simulator now runs the production poller. Its workload changes credentials, settings and aliases, and creates, writes to and deletes a stream and an index on every cluster that takes itself for the leader.
With whole regions restored, emptied and force-promoted, it found these faults in the first implementation:

- A follower had skipped a stream because of a local one, and was promoted without a group. Its marks covered the stream, so it counted as deleted. A promoted follower now adopts what it would have followed.
- An index that a later write had spared was adopted under a `-recovered-` name. The cluster that had deleted it was then promoted, found no tombstone under that name, and took it for an expired index because its marks
  covered the origin. The later writes were lost. A renamed index now gets a new origin. The first workload missed this in 95,000 seeds, and the one described below found it in 200.
- A pending deletion did not wait for members that `accept_loss` had excluded. A returning member stays excluded until its tails are in, so its later writes were deleted with the index.
- A promoted follower kept its leader's finished checks of a pending deletion, and deleted the later writes that only it held.
- A stream that had outlived one deletion was immune to the next, and a follower could follow a hidden index without its target.
- A joining member vouched for its catalog while a local index still held one of the leader's names.
- A rollover during the check of a pending deletion created a generation that was not pending, and the stream survived. This appeared three times in 95,000 seeds.
- A follower held the origins of settings of an index that it had skipped, without their values. Once promoted, it adopted the index from a restored member and ignored the newer value that another member had.
  This appeared once in 95,000 seeds.

Recorded clients on real processes found that a follower still stored a new template or policy locally and answered 200, also when the request had waited on the leader through a switchover. Group members and
former leaders now refuse them.

The first workload toggled two names at random, and some mutants took 340 to 820 seeds to detect: a later deletion explains a lost write, and a later write explains a stream that returned. Later leaders now mostly
only write or only delete, and the twelve catalog mutants were each found within 80 seeds. The mutant in which generations do not carry their stream's origin went from 135 to 555 seeds, so `CatalogMergeTest`
covers that rule instead. Counting a grant too early took 2,020 seeds until transfers of whole catalogs were made to fail more often than small ones, and 25 afterwards.

## Deletions that were undone

Three of 100,000 seeds ended with a deleted index in place. A primary answered "written after the deletion" from the branch of its last log record. A join is logged in the branch of the leader that
merges, so merging a hidden index, or a forked tail, from before the deletion spared the index.

| Option | Outcome |
|---|---|
| Stop merging into an index whose deletion is pending | Rejected. In one seed the merge preceded the tombstone's arrival, and the tail may hold the later write that must spare the index. |
| Compare the shard's marks | Rejected. They include the branch of every record, a join's too. |
| Log the latest client branch with each join | Rejected. It changes the record format for a rare case. |
| Read the origins of the documents that later branches logged | Chosen. It reads nothing if no later branch logged, and stops at the first later write. |

One of those traces showed a second fault. East deleted the index while it was cut off, and was replaced. Its successor merged the deletion after it had begun to write, and then polled east with marks
that covered it. East counted that poll as a majority and acknowledged, 15 s after the request, although any write of the successor would have voided the deletion. Only polls of the change's own epoch count now.

In 300,000 further seeds, eight had the first cause. Their traces with and without the fix are equal up to the primary's answer. Two other seeds, and reading the code around them, showed that renamed and
hidden indices escaped the rules for deletions:

| Counterexample | Rule |
|---|---|
| A leader adopted a deleted index under a `-recovered-` name, and its successor found a later write in it. The first leader was promoted again, finished its own check and deleted the index. The new name had no tombstone, so the successor's copy counted as expired, and its writes were lost. | The tombstone passes to the new name, and the index keeps its order relative to tombstones. |
| One leader renamed an index, and the next, which had not mirrored that, deleted it. It returned under the new name. | A deleted index also leaves a tombstone for its UUID; a name keeps the last 64. The first fix used the `-recovered-` name, and failed in five seeds of the next large run: two leaders had given that name to two different indices. It remains for streams, which merge instead of colliding. |
| A member's index was declined because of a tombstone, and then adopted from another member under a new name. The first member never became a tail source, and kept a write that the leader lacked. | Adopting a renamed or once deleted index requests the other reports again. Doing so for every index would restart the recoveries of each ordinary failover. |
| Only the target of a hidden index is marked as pending. A leader that adopted both took the hidden one for spared, and showed its documents under a `-recovered-` name. | A hidden index shares its target's pending deletion, and is adopted as hidden. |
| A hidden index that is newer than the tombstone was deleted with its target, although an unreported member could hold its writes. | Such a target stays, as it does when the newer index is the visible one. |

The checker had accepted any later write as the reason for a deleted name's return. It now also requires that the earlier documents are gone, except after a restore or without a group.

## Partial followers

After a restore, the checker excused every change that only a partial follower or a set of detached disks held. It now reads each disk's change records, and checks a partial follower's credentials
and aliases for freshness too. Direct tests showed two faults in that gap, which 800 seeds of region faults did not reach:

- A partial follower's alias change was skipped because the restored leader lacked the target. The follower then mirrored the leader, before another member brought the target. Such a change is now merged at once.
- A promoted partial follower adopted a stream that it had skipped, and entered it into a template's alias from which a user had removed it.

Two seeds ended without streams. All three regions had been emptied in turn before either rebuilt one had mirrored the catalog, which no protocol survives. The simulated operator now creates the streams again
in exactly that case.

## Several targets during an upgrade

Batches first waited for the feature level, so a rejected `DELETE` could still delete its first targets throughout an upgrade. Refusing such requests would break cleanup jobs for hours. A controller
of the first release answers an unknown command with a 400 and no effect, so a node now always sends the batch. After that answer it runs the batch on a private controller over its own state, and
submits the deletions in turn only if that succeeds.

## Every case of a merge

| Case | Result |
|---|---|
| Both changed one template, policy, credential, index setting or member of an alias | The later leader's change wins. Changes to different ones are all kept. An index whose retention would drop is [held](../docs/lifecycle.md#holds). |
| The merge changes the settings or mappings of a stream's template | The stream rolls over. In a group, that precedes the leader's first write. |
| Changes that were valid apart make a template invalid | Rollovers keep the last generation's mapping and settings, with the template's policy, and health reports `index_template`. `POST /{stream}/_rollover` gets 400 until you correct the template. |
| Two index templates of equal priority overlap | A stream keeps its own. A new stream or index gets the one with the longer retention. |
| One deleted a template or policy, and the other has promoted a local one of that name | The local one stays. |
| One deleted a policy that only the other's index still uses, and created it again | The new policy does not shorten that index's retention. |
| An alias has the name of the other's stream or index | Both stay. The name means the alias once that stream or index is deleted. |
| One deleted a component template that the other's index template uses | The component template stays. |
| Only the other cluster has a stream or index | It is adopted with its [tail](../docs/tail-recovery.md), joins its template's aliases and obeys its policy. |
| Both have a stream, with different generations | The generations are ordered by the leader that created them. The former write index counts as rolled over at the promotion. |
| Both created a plain index of one name and shard count, at feature level 2 or with one shard | The documents are merged by id into the leader's index. It gets the longer policy or a hold, and the other index's aliases, its changed settings and those that the leader's lacks. The other index stays on disk, hidden, until the leader's is deleted. After a promotion without a group or after a restore, the merge waits for the former leader's deletions. If that leader's loss is accepted instead, the other index gets a recovered name. |
| One's retention deleted a plain index whose name it then used again | The expired index is deleted. If a later leader has written in it or changed its policy, both stay, as in the next row. |
| A name collides in any other way, a member has had the two under different names, or one of the two plain indices was local or unfollowed and no leader has merged them yet | The other cluster's stream or index is adopted as `NAME-recovered-...`, keeps its aliases, and joins those of `NAME`'s template. |
| Both mapped new fields in one index | It gets all of them, and parameters such as `dynamic` from the mapping that changed more often. Where definitions conflict, the leader's stays, and the values of tail documents that do not fit are [not indexed](../docs/tail-recovery.md#the-result-of-a-join). |
| One deleted a stream or index | Every earlier index of that name is deleted with its tails, also generations that the deleting cluster never saw. If the deleted one had been local or unfollowed, or the leader may have skipped that name as a follower, those from before its epoch stay. |
| One deleted a single backing index | Only that index is deleted, even if a local stream had a generation of its name. |
| One deleted an index in which a later leader has written, or an unfollowed copy that a later leader has joined with another | That index stays, with all its documents. Delete it again if you still want it gone. |

To tell the last two cases apart, the leader has the index's primaries check the origins of their documents, so a merge of earlier writes does not count as a write. Writes to the index wait and reads are `incomplete`
until every primary has answered and the index's pending tails have arrived. If the cluster that holds such a tail does not answer for 10 s, the index is deleted without it.
That cluster keeps its copy and offers it again when it returns, so its later writes still bring the index back.
A deletion does not wait for the tail of a cluster that has deleted the index itself.

## Confirmations and kept copies

A follower answers 404 to a deletion once the leader and its majority confirm the catalog, and 503 after 10 s. A deletion that finds nothing to delete waits in the same way for the leader's earlier changes.

In a group, a user's deletion of a stream or index first waits for a majority to renew the leader's lease, usually for less than a second.
After 10 s without a renewal it gets 503, so an isolated leader keeps the writes that it has yet to hand over.

The copies of a deleted index stay on the leader until every possible successor has mirrored the deletion; in a group, a majority

An expired generation is kept in this way only while a connected follower lacks some of its writes; [retention waits](../docs/lifecycle.md) for a disconnected one.
Below feature level 4, the copies of a backing index, of a merged index and of one that was local or unfollowed are removed at once, and the others when their holder is promoted.

If a cluster's epoch is above that of the leader that it starts to follow, as after a
restore, the leader first begins a higher one, like at a promotion. A follower with a [restricted certificate](../docs/security.md) cannot cause that, and waits if it has an index of its own. The first leader names backing indices `.ds-NAME-000007` until it is restarted as a whole, or a follower joins after its first catalog change.

## Origins, marks and their classes

Every change has an *origin*: the leader's branch (epoch and incarnation) and a version that counts that branch's changes. A catalog keeps the
origin of each index, the origin of the last change to each value that users set, and for each branch a *mark*, the version up to which it reflects
that branch. A deleted value keeps its origin as a tombstone of about 100 bytes. A deleted stream has a second one for its `-recovered-` name, and a deleted index has one for its UUID. A name keeps the last 64 of those, and any that a member has yet to mirror.
Retention needs no tombstone, because the marks show that the index was known. Only a leader that has skipped indices leaves one, for a plain index. A stream records the latest expired generation of each branch.

A follower long-polls the leader and sends its marks with every poll. They tell the leader when a majority holds a change. If they exceed the leader's,
it refuses the poll and merges the follower's catalog first. A response vouches for the catalog as of the poll's send time, on the follower's
monotonic clock, once the update is committed there.

| Class in `protocol` | Job |
|---|---|
| `CatalogPoller`, `CatalogPoll` | Send and answer polls, and date the follower's catalog |
| `FollowerCatalogs` | Waits for a majority and requests reports |
| `CatalogChanges`, `CatalogMarks` | Record origins, tombstones and marks |
| `CatalogExport`, `CatalogMirror` | Copy the leader's catalog to a follower |
| `CatalogAdoption`, `ChangeMerger`, `IndexAdoption`, `IndexMerges`, `PendingDeletions` | Merge a follower's catalog into the leader's |
| `RetainedDeletions` | Keeps the copies of a deleted index while a successor can need their tail |
| `DisputedRetention`, `RetentionHolds` | Hold each index whose retention a merge would shorten |
| `RetentionGuard`, `MergedRetention` | Keep the retention of local data and of future indices, through copies of policies |
