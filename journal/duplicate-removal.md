# Which generations a new leader checks for duplicates

## Problem

A leader that imports a tail knows where it starts, and [removes its duplicates](merge-by-origin.md#duplicates-that-stayed). If it is
replaced first, its successor must find them without that position. At 68f96b46, four of 100,000 seeds ended with an event
missing or stored twice. The lead, a tail on intact disks that reached the leader without an import, was wrong for all four.

| Seed | Cause | Change |
|---|---|---|
| 1088105 | The successor skipped two generations that one branch had created. One was a joiner's, which that branch had adopted | The rule below |
| 1043750 | The simulated primary reported time ranges at the first feature level, where a fast-forward does not widen them. The successor trusted the empty ranges. The server never reported at that level | Both ask `Generations.isReportDue`, and the check verifies the ranges |
| 1076935 | A joiner's event was replayed into a later generation and deleted there before it was merged. The checker expected the merge to revive it | The checker orders by branch and then generation, as the design does |
| 1097550 | All three regions were restored. The removal survived, and the generation with the later copy did not | The checker's limit for two restores now also covers a lost generation |

## The rule

Two copies of an event have different branches, or one came from a joiner, whose import leaves a mark of a branch of its own. A primary
therefore compares the branches in its *log* with the branch that created each other generation. The former rule compared two creators,
which also missed a restored leader that went on writing to its old write index. If a branch differs, the primary first scans its timestamp
column against the recorded ranges, which a leader without this cluster's tail may have reported. It reads its history only if the ranges were
wrong, overlap the other generation's, or one generation is in the other's retry window.

Reading the code showed three more ways to lose a pending removal. `TailSourcesTest` covers each. Three of the next
300,000 seeds at 68f96b46 then failed for the second one (2122900, 2131510, 2198640), and one for wrong ranges (2073315).

| Counterexample | Rule |
|---|---|
| A follower receives an imported tail before the catalog's flag, and is promoted | A member's report hands over its flags |
| A follower receives the cleared flag before the removal's record, and the leader loses its disks | `accept_loss` checks every backing index |
| The delayed report of one removal ends the next | Each request has a round, which the report must name |

Every earlier epoch ends in a proof or an accepted loss, so one of the first two rules applies to it.

## Two copies of one branch

Seed 2177790 lost both copies of an event. A leader stored a joiner's event in the same branch as a client's replay, and removed it because
its generation was the earlier one. The joiner was then restored and promoted, so its index entered the catalog again, now as the later
generation. The removed copy's record then removed the other copy.

Within a branch, a joiner's generations now precede all others, by a flag that no leader changes. They take no create after the join, so a client's
create or delete always wins. Of two joiners' documents, that of the higher index UUID stays. Other generations are ordered by their origins,
and not by their position in one cluster's stream.

Origins alone were tried first, with neither copy removed once an index had a new origin. That left a duplicate if the joiner was restored and promoted
before any leader had removed it. A new incarnation for the joiner's documents would not separate them, because clients write in it too.

Another idea was to let the UUID decide between any two documents. But a delete must be ordered by generation, and the two orders
form a cycle: a delete removes the joiner's copy, which removes a later create. Ignoring removed records is not enough either, since two leaders
can each remove one copy before they merge.

## Options

| Option | Verdict |
|---|---|
| Check every backing index at every promotion | It needs no flag. But reads are `incomplete` until the removals end, and each promotion within the retention of an earlier one would read two hours of every stream, 2 billion events at full scale (calculated) |
| Keep each tail's start in the catalog for good | Cheap, but the catalog can lag behind the data, and a cluster's own tail has no recorded start |
| Record the digest up to which each shard is checked | A removal is logged in another shard than the one that is checked, so several digests would have to change together |

## Waiting for the follower

A removal waits until a follower holds the later copy. It used to wait once per page. In seed 1046826 each wait took a rebuild of the
follower, about 5 s, and the run ended first. Pages now share a wait until their duplicates take 128 KiB.
Seed 3161290 then spent 20 to 40 s per pass on one round of lookups for each small page, so a round now takes at least 32 ids.

## What a removal waits for

Some pairs of copies can be judged only with a former leader's catalog or tail: an equal id with another `@timestamp` in that leader's generation, and a
retry whose first copy a still later leader changed. They wait for that leader.

The removal waits until a follower holds the later copy. A leader that has a removal but lacks the later copy stores the earlier one again, from its own
log or from any member that still has the document. Both copies are visible until then, reads report `incomplete`, and
[writes to the imported events](../docs/documents.md#writes-after-a-region-failover) wait. If the leader was complete,
as after a switchover or `accept_loss`, it flags the index 3 s before the import, and until the merge ends a node whose catalog is older than that reports `incomplete`. A read with the token of a
former leader's event, or of a delete from before the merge ended, is as fresh as with `max_staleness=0`. It waits from the start of the import until the removal, and
starts again if one overlaps it. A tail with client
ids makes the creates in flight repeat their checks, below feature level 4 by a rollover.
