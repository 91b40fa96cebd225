# Leadership when a whole cluster can forget

The rules are in `docs/failover.md`. Alternatives without figures were rejected by argument or by a counterexample.

## Problem

The first release guarded against one node's old disk and assumed that a cluster as a whole never forgets. Recorded clients on real
processes showed what follows when one does:

| Fault | Result |
|---|---|
| A follower is restored from before an election | It granted the deposed leader a lease. Both leaders answered 201 for one id, 21 to 43 times per run |
| The former leader boots once without its volume | Its tail was given up, and 100 acknowledged events vanished when the intact disk returned |
| The former leader returns from a backup | `incomplete` cleared, and a lost write's own token got 200 |
| A follower without any index is promoted | No index carried the flag, so it answered 1 of 101 events as complete |
| No group, and the old leader is cut off | It reported under 100 ms of staleness while it lacked 100 of 200 events |
| A switchover to a lagging follower | It took over after 5 s, and a conditional write overwrote ten unseen updates |

100,000 simulator seeds had found none of these. The simulator never replaced a cluster, and it ran its own copies of the lease and read rules.

## Rules that a model refuted

An exhaustive model of three clusters came before the code. Each of these simpler rules had a short counterexample.

| Rule | Counterexample | Replacement |
|---|---|---|
| A restarted leader is complete once it has heard from everyone | It hears from east, which holds a write that it forgot | Members hand over their tails |
| Only the leader's own restart needs reports | A restored voter grants to the deposed leader, which never restarted | A grant counts for reads after reports that follow the grantor's boot |
| Votes alone keep leases apart | A restored member grants to the old leader and then to the new one | One grant at a time, and a wait after each boot |
| The name identifies the former leader | An empty cluster of that name proves that nothing is missing | Proof needs the same UUID, and a restored cluster takes a new one |
| `accept_loss` clears a flag | With a region dark for good, each restart sets it again | The exclusion is replicated |

## Decisions in the code

**Carrying `incomplete` to a follower.** In the model the flag travels with each shard's checkpoint, since a follower must not learn that it
cleared before it has the merged tail. That would change the replication frames and the idle groups. Instead the leader draws a new
completion id whenever it becomes complete, followers copy it with the catalog, and a node ignores freshness from before it first saw the id.
Freshness dates from the requester's send time, so later freshness was vouched for after the merge. This costs nothing per shard. The price is
that reads report no bound for one round trip after each completion, and a lagging copy until it has reached its next mark.

The flag is set by a commit, which can be late. It is therefore not what makes reads safe: while it is clear, the controller vouches for the
catalog only as far as its trusted grants reach.

**Reports.** A leader's boot causes up to five rounds, as it sees each member and each member's wait end. Marking every shard for each round
would rewrite all placements five times, also for a dark member. A request now only raises a number. Shards are marked when the member's
catalog arrives, and a shard's answer counts if it names the current number. A member that is still waiting hands over at once, so that it
follows again without delay, and reports again after its wait.

**Detecting a boot.** "The new Raft leader's process has kept running" is not enough: it can lag while the other two are restored. A new leader
asks all controllers, and it is no boot if a majority has seen an earlier leader since their processes started.

**The first boot.** An empty cluster may replace one that has just granted, so the wait would add 15 s to every new deployment and test. The
leader remembers the first UUID under each name and waives the wait for it. A cluster joins only through a response, so the leader has
recorded it by then. Ending the wait early once all members have answered looked safe too, but the model does not cover it, so it was not built.

**Followers that the leader has no seeds for.** They could be promoted without having granted a read lease. The first version refused their
promotion without `force`, which broke two existing tests and so presumably users. In the second version such a follower announced its
addresses, and became a member once it had answered there. That left three faults. A follower behind a firewall needed `force`, which its operator
would learn during the outage. Removing a dark follower's seeds made the leader complete, although that follower could still be promoted. And a
promoted follower did not await another follower that it had no seeds for.

Membership without a group now does not depend on addresses. A follower is a member from its first request until it leaves, or until it has no
seeds and its loss is accepted. The price is that a leader which cannot connect to a follower is `incomplete` from the setup on, until the network
is repaired or one `accept_loss` excludes that follower. The manual has always required connections in both directions. Grants could travel in the
follower's own requests instead, but reports could not, since the leader pulls tails. Each boot would then need another `accept_loss`.

**Switchover.** The leader releases its lease only to a successor that names the fence it has caught up with. Resuming a paused follower
automatically would have let more calls succeed, but a failed call would then have changed something. It fails at once instead.
The first version also stopped writes while the successor's own tail was unmerged. The fence stops merges too, so a failback directly after a
failover paused all writes for 20 s and then failed. The leader now raises the fence only after that merge.

## What the simulator found in these rules

| Defect | Fix |
|---|---|
| Before the feature level rises no member is recorded, so no grant was trusted and a group never confirmed its catalog | Every grant counts at that level |
| A rebuilt cluster answered as complete between its join and its first catalog, with the freshness of its own empty one (22 of 200 seeds) | It starts incomplete |
| A cluster that was promoted directly after its join knew no members, so `accept_loss` neither awaited nor excluded the old leader | A promotion adds former leaders, and all remotes if no catalog has arrived |
| A successor had missed the rise of the feature level, and later awaited a proof that nobody requested | Epoch records raise the level, and an unproven epoch requests a report |
| A restored leader still answered, from an earlier epoch, so a manual promotion tried to drain it forever | Only an answer from the current epoch shows a reachable leader |
| A leader knew of a later epoch that had no member left, and `accept_loss` could not close it | It resigns, and the next epoch is higher |
| A paused node skipped from its cluster's own lineage to the joined one, and both had the initial completion id | Nodes compare the lineage too |
| A follower pulled a tail from a leader that had returned in an earlier epoch, so no merge removed its duplicates | Only a leader serves members, and only after merging their catalog changes |

Recorded clients found one more. A follower that had entered a forced leader's epoch, but not yet got its catalog, took a token's unknown index for
deleted and answered without the write. An absent index now counts as deleted only if the catalog is the current leader's and holds the token's whole epoch.
They also saw an intact former leader declared restored: its successor had merged two indices of one name, and so held operations of the old epoch
that this leader's copy of the merged index lacked. Merged indices are no longer evidence. And when all regions restarted together, a follower was
elected as its wait ended, because refused lease requests had not restarted its election timer.

With random faults alone, the mutants for exclusive grants and for a grantor's boot survived about 360 region seeds each. A directed sequence
finds both in about 30. The uncapped lease survived two such sequences, because the new Raft leader renewed the third region's grant before that
region could stand; it needs that region to be cut off for a whole lease first. The unprocessed failover is masked by the completion id, and
shows only at the first feature level. A mutant that counts the report of a waiting member survived 200 region seeds, since it needs two
restores in a narrow order. That rule, the expiry of votes and the exchange of epochs have unit tests instead.

## An intact leader that was declared restored

Of 100,000 seeds, nine ended with reads that stayed `incomplete`. In eight, the first leader had taken a new UUID without a restore, so
nobody could prove its epoch. The first guess was that an outdated message had carried a boot that looked forgotten. The traces showed the
other kind of evidence each time: the successor's shard held operations of the old epoch that the old leader's copy lacked.

In seven, the leader had deleted an index just before the failover. The successor still listed it, so the old leader added it again, empty,
and was asked for another report before it had caught up. The eighth was a shard election that had really lost records, and the ninth seed
was a slow removal of duplicates.

| Option | Why not, or result |
|---|---|
| Ignore an empty copy | The copy can be partly caught up, and a backup can hold an empty one |
| Count only the first report of an epoch | The next leader's first report meets the same copy, as in one of the seven |
| Ignore indices with a pending deletion | A write had already voided the deletion in some of them |
| The holder records the epoch in which it added the shard from another cluster's catalog | Chosen. Only later epochs count as evidence |

That rule was still too narrow. In one of 100,000 later seeds the old leader had handed a shard over and followed, and then lost all its copies. A
follower may elect an empty log, so the next report lacked the old epoch again. The same field now also records the last epoch in which the shard had an upstream.
The report before that has already compared the copy, so a real restore is still detected.

Reading the rule again found its mirror image. A follower that unfollows an index logs its own writes there under the leader's epoch, and
would blame the leader for lacking them after a promotion. Epochs before the index entered the shared catalog are therefore no evidence either.

## A promotion to an epoch below the cluster's own log

A follower was restored to epoch 1, and its controller reached nobody. Its data nodes still reached the addresses from the backup, and pulled
records of epoch 3. An operator promoted it, which gave it epoch 2. It acknowledged a delete of a document from epoch 3, and that delete ordered
before the put that it had removed. No clock was behind, so no limit allows this. Serving only members whose changes are merged, a rule from
another fault, does not prevent it: the leader has not seen the restore.

The new leader could report the last epoch of each log and be promoted again above it. That costs a second promotion, and refuses writes until
then. Instead no followed log gets ahead of its cluster. A subscription names the follower's epoch, in the field that carried a term which the
source never read, and a source serves only its own epoch. A rebuild reads the source's newest commit later, so it checks the epoch again before
it installs. A candidate also proposes an epoch above every epoch record that it has, and not only above the one that it is in.

## A switchover that compared the ends of two histories

One of 300,000 seeds restored the leader and then switched over. The successor had handed over its tail, but had not yet replaced its
forked log. That log ended at 129 and the leader's at 116, so it counted as caught up, inherited the leader's completeness, and answered
without the leader's newest writes. The rule against forked logs required a match with the upstream in the shard's current term. A
leader's restore starts no term on a follower, so the match from before the restore still counted.

Comparing the last branch of both logs would be exact, but reads a file for each shard that was not opened since its node started, while
writes are stopped. Forgetting the match when a subscription closes misses a node that has not noticed the leader's restart. A match now
counts only under the leader's *base incarnation* in which it was made, and a node subscribes again when the catalog names a new one. That
value changes with a boot, a promotion or an election that may lose operations. The first version used the current incarnation, with which
every ordinary change of a primary would resubscribe all shards. The survey
accepts only nodes that have the fenced leader's catalog.

## A successor that lost a shard after it had caught up

All three copies of one shard were damaged between the successor's survey and its promotion, and it then answered as complete with an empty
shard. Two rules were missing. A follower's election may lose operations without a trace, so a successor now inherits nothing if any shard has
changed its term since the survey. And the leader's own lossy election had only waited for some new incarnation. Another shard's ordinary
election began one first, which requests no reports. It now waits for a new base incarnation.

## What a booting cluster does

- It waits one lease before it grants, votes, reports or acknowledges. Writes wait meanwhile. The wait ends after 4 s if every other member of the group
  knows of no other leader or candidate. An empty cluster skips the wait if the leader has never seen another cluster of its name.
- A leader begins a new *incarnation*, so that its generated ids, `_primary_term` values and tokens repeat none from before.
- Without a group, a leader with followers acknowledges only once its object store or every follower has told it the highest incarnation
  so far, or after `accept_loss`. If the store shows a later epoch, it waits for the followers. A cluster without a store waits for that only if its wall clock is more than a minute behind its last incarnation.
- A grant counts for complete reads only once every member has reported after the boots of both the grantor and the leader.
- A leader awaits the members that its object store lists, also those that its disks do not know.
- Retention pauses until the leader has those reports, because one of them could bring a longer policy.

A cluster learns that it was restored if a member or its object store knows one of its boots or epochs that it does not, or if the
leader holds more of its last epoch than it does, in a shard that it has neither deleted nor followed since. The store also reveals a backup from within a boot, if a shard
has uploaded since or the cluster ran for another 70 s. That takes a few seconds after the boot, and needs a backup at feature level 3. The cluster then takes a new `cluster_uuid`, and neither
resumes nor proves its earlier epochs. Its shards take no records of a later epoch until its controller has entered that epoch.

## The writes of a restored leader

Without a group, a restored leader's writes can lose to older writes and deletions if it takes them before it has heard of the branches
  that it forgot: after `accept_loss`, or if its object store is missing or was restored too. They [prevail](../docs/tail-recovery.md#the-result-of-a-join)
  if that leader merges the branches before another cluster leads, and before its next boot unless `accept_loss` ended its wait. A backup from between
  that call and the first report of a member makes those writes prevail again when it is restored.
  Such a write can also prevail over a later one of a leader that was promoted without a group, and that the restored one has not heard of.

A restored leader can have written below a branch that it had forgotten. If it knows of its restore and no other cluster has led since, a join logs the writes of its
current boot again, after that branch. This applies to indices that no follower or joiner has written, from feature level 3 on. After an `accept_loss` that ended its wait, all boots until a member has reported count as one.
Such a write also voids a forgotten deletion of its index, and a forgotten write does not void the boot's deletion of such an index. The boot's changes to templates, policies, credentials, settings and aliases prevail.
