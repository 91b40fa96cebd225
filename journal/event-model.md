# One model for merged events

## The problem

The removal of duplicates had grown by single cases (history-8, history-9, merge-1, mergecheck-1), and each fix left or caused a sibling. The
simulator's `DocumentChecker` had copied the product's rule that a delete never affects a later generation, and sorted the writes of one branch by
generation, so it could not see those siblings.

## The model

It is the table in [tail recovery](../docs/tail-recovery.md#events-that-were-sent-to-both-leaders): one leader runs every create and delete of an id in
origin order. A create of a stored event is a retry, and a delete of any copy ends the event. `DocumentChecker.applyWrite` now runs that table, in real-time
order inside a branch, and the workload also replays events that a shard holds.

A record kept only an id's last operations, which leaves three questions open.

| Question | Answered by |
|---|---|
| Was the deleted event created after the other copy? | `Lifetime.create` |
| Was the id deleted before the other copy was created? | `Lifetime.firstDelete`, once every former leader has reported |
| Did a create follow the delete, although it got 409? | `Lifetime.replay` |

No record can order two writes of one branch in different shards. Writes to an imported event therefore wait until its duplicates are removed.
`EventCopy.judgeDuplicate` has a third verdict, for pairs that an outstanding tail can decide either way. Only that shard's removal then waits.

## Options

| Option | Result |
|---|---|
| Log whole origins with each update and delete | Needs a record lookup on the write path, and about 40 bytes. The marker that was chosen has 2, and the fold derives the rest |
| Derive lifetimes in the fold without a marker | Compaction would write them at level 2, where other nodes cannot read them |
| Never match by id alone | Closes residual-11, but leaves two copies for every producer that takes `@timestamp` at the time of sending |
| Let every removal wait for all reports | A dark region would keep the duplicates of an ordinary failover |

One wrong guess: a revived copy that had given way to a corrected event then removed that event as a tombstone, since its origin is the later one. A unit
test showed it before the change was committed.

`DocumentChecker` also lost its exemption for a deleted source in the conflict stream, and the manual the matching limit. That needed a purged tombstone, and no release
has purged one.

A mutant in which a replay undoes no delete was tried and withdrawn. The simulator logs replays, but a short search found no seed that replays an event whose delete is
in a tail. Only `LifetimeMergeTest` and a script cover that rule.

## Cost

Two merge sections and a lifetime in stored origins, from feature level 3. A compacted event that was updated keeps an entry of origins. A replay that gets 409
while a tail is outstanding logs a no-op, so its shard needs a join in place of a fast-forward. None of these was measured.
