# Frozen generations

## Problem

A week of 400 hourly streams is 70,000 shards, of which about 800 change. Every promotion and every member's boot nevertheless rewrote all of them:

| Event | Work per old shard |
|---|---|
| Promotion, on the new leader | A new index entry and term, an election, a tail source and an address per member, a tail request per member, their removal, and a lease per follower |
| Promotion, on a follower | A new entry and term, an election, a second entry and an upstream from the leader's snapshot, and a subscription |
| A member's boot, on the leader | A tail source, an address, a request and its removal. `may_have_duplicates` was set and cleared, and both changes went to every follower |

With 25,000 shards on one node per region, restarting a follower stopped the leader's writes for 16 and 27 s, and a switchover failed fresh searches for over 72 s.
On 300,000 shards, the controller alone took 18 s and 142 MB of deltas to give the old generations their roles (each measured once, at 43a9ebe2).

## Options

Only the last was built, so the others have no figures.

| Option | Verdict |
|---|---|
| Smaller batches, with polls between them | Keeps the leases alive, but the work stays linear, and reads stay incomplete until its end |
| Derive terms and roles from the epoch, and compare the logs node by node | The metadata becomes constant. Each node still elects and subscribes once per copy, and each follower needs every upstream address again |
| Make an old generation immutable in the catalog | Chosen. If the catalog fixes the log, it can answer for the log: for tails, for a switchover's final ends, and for freshness |

## The rules

The leader closes an index to writes, and its primaries report their ends and digests. Followers mirror that record, and their own primaries confirm it. The
confirmation is local because a follower's log can lag its catalog, lead it, or have forked.

A frozen index should behave like one whose report found no tail at once. Three choices keep the rest of the code from having to know about it:

- **The state derives the role.** About 70 places ask whether an index is followed. `IndexTable` gives a frozen entry the cluster's role when it is read, so none of them changed.
- **One check restores the invariant.** After each atomic change, `Freezes.checkChangedIndices` unfreezes whatever got a tail source, a flag, a pending deletion, a pause or a repair. A check
  inside `putShard` would not do: callers write back placements that they read earlier, which would undo the new term.
- **Unfreezing starts a term.** That voids delayed confirmations, and gives the primary a writer in the current epoch.

Replication inside a cluster is unchanged, so a frozen shard still has a primary for uploads, snapshots and repairs. [A restart keeps its term](#restarts).

A frozen copy needs no vouch: a write would first have changed the catalog, so the copy is as fresh as the node's state.

## Snapshots

A report and a follower's first poll of an epoch exchange whole catalogs. A leader gives a frozen entry a new random id at each change, so equal ids mean equal entries.

| Option | Verdict |
|---|---|
| Omit what the reader's version vector covers | Restores and partial followers make marks inexact, and they say nothing about a follower's own confirmation |
| One digest per stream | Retention and freezing change both ends of every stream within an hour, so no digest would match after an outage |
| The id of every entry | 2.4 MB per exchange at 300,000 shards |
| One digest per range of creation times | Chosen. The reader cuts 512 ranges of similar size, which take 8 kB. Catalogs differ at both ends and little between them |

The merge still sees the member's whole catalog, whose omitted entries it shares with the leader's state. The rules for deletions by absence and for retention are therefore as before.

## What the design and the simulator turned up

- A lossy election after a report could never recover the writes, because the report had skipped the index. A winner whose log contradicts the record therefore does not lead: it has the index
  unfrozen, and every report is requested again.
- After a promotion no follower holds a lease on a frozen shard. The seal of that generation would have compacted it before the followers subscribed, and each would have copied it whole. Unfreezing adds their leases.
- A lease that became idle when its follower unsubscribed delayed retention for the lease period. A lease at the final end now stays.
- The erasure of conflict entries looks ids up in many generations in turn. Each lookup unfroze one, and the first froze again before the last had answered. It now reads a frozen log as it is.
- A rebuilt copy was cleared of `stale` by its next subscription, which a frozen copy never makes.
- A follower with a narrowed certificate gets no entry of an index outside its scope, and would have called its copy fresh forever. Updates therefore list the UUIDs that were unfrozen.

## Unfreezes during a follower's rebuild

A follower started a term whenever its leader withdrew a record, also for a shard that it had not confirmed. A new term cancels a primary's rebuild, and a rollback starts from the beginning.
A former leader whose rollback outlasted the time between two unfreezes therefore stayed stale. In `ScriptedFreezeTest`, transfers take 10 s and an unfreeze comes every 2 s: no rebuild ended in 40 unfreezes.

| Option | Verdict |
|---|---|
| Let the rebuild continue in the next term | The term fences the commit that it records, so every step would have to adopt the new one. Not built |
| The leader does not freeze while a follower lags | One dark follower would keep every generation unfrozen. Not built |
| The confirmation names the record's id | A restored leader can bring an id back, after the follower's log has moved on. Not built |
| Only a confirmed shard gets a new term | Chosen. The controller cannot see a confirmation in flight, but its sender can: a primary that has sent one resigns when the record goes, and sends none while it has a subscription |

The backups of a shard whose primary does confirm still lose a diverged rebuild at each unfreeze, as an upload does. Both resume at their last chunk, so they make progress.

The run that showed this, `check_linearizability.py --regions 3 --nodes 1 --freeze --compaction --processes 2 --seed 157005`, passed once before the change. After it, three runs passed, with at most four rebuilds
of a shard. One did not converge: on two cores of a machine with a load above 100, the former leader's copies of one generation stayed stale for 100 s. Its logs were not kept, so the cause is unconfirmed.

The likely one is the lease period of 8 s. Nothing renews a follower's lease during a rebuild once the upstream has changed its term, as each unfreeze does, and a compaction then forces another rebuild.
In the script above, with late writes and compactions, a follower needed two to four rebuilds with a lease of 2 s, and one or two with an hour. The default period is 12 h. Renewing the lease in the new term was not built.

## Results

`benchmarks/faults/measure_faults.py --nodes 1 --streams 400 --generations 168 --rate 10`. The three regions shared four cores of a machine with a load average of 100 to 200,
and each node held all 67,200 to 74,000 shards. No run gave a wrong answer.

| Fault | Before (7c4828c5, one run) | After |
|---|---|---|
| A follower restarts | Home lost its lease, and six leader changes followed in six minutes | Writes stall for 0.3-0.7 s, and no search fails elsewhere (two runs) |
| A switchover, and one back 10 s later | Not reached | Writes stall for 3.7 s, and fresh searches for 6.1 s (one run) |
| Home is killed, five times in 13 minutes | Not reached | A follower acknowledges after 17.8-19.2 s. Fresh searches succeed 24-70 s after home answers HTTP |

## Encoded entries

A node's state took 2.3 kB per shard, nearly all in protobuf objects: 685 MB for 300,000 shards. A new Raft leader scanned all of them for its counts and deadlines, in 1.5-5.3 s.

| Option | Verdict |
|---|---|
| Intern the strings | Saved about 6% |
| Keep each entry's protobuf bytes, or compress them in blocks | Not built. Every scan would decode every entry |
| A shared message, the outline, and a row of the fields that differ | Chosen. A scan tests a few hundred outlines, and skips the shards if none matches. A field that the row's codec does not know stays in the outline |

A decoded entry is cached by a weak reference. A soft one would let one search over all generations bring the old size back until the heap is full.

In one run of `HistoryScaleBenchmark`, the state of 300,000 shards took 155 MB. A new Raft leader took 2.1, 2.1 and 0.4 s of CPU time, which was not profiled. The load of the state took 8 and 11 s of wall time
instead of 3.3 s. It now encodes every entry, but a build shared its cores, and the manifest keys of the benchmark had become random.

## Restarts

A node that restarts with a current disk keeps the terms of the frozen shards that it led, because the catalog fixes their logs. Before, the controller rewrote each placement, and the node logged an election for each.
In one profile of a start with 70,000 copies, those steps had taken 8 of about 70 CPU seconds. The rest is spread over the compiler, the load of the state, and timers that visit every new copy.

The start is therefore still linear: the last copy serves 11-20 s after the node answers HTTP. Copies that stay closed until their first use would remove that, but every service that lists a node's copies would need a second case. They were not built.

Five more kills of home shared their four cores with a benchmark, and the last one also with the simulator. A follower acknowledged after 16.9, 17.0, 19.2, 19.4 and 20.4 s, and creates with ids up to 2.2 s later.
Reads were complete 26, 23, 29, 60 and 126 s after home answered HTTP. That growth was not separated from the competing load. No answer was wrong.

## The work of a new epoch

Two more switchovers on four cores had stalled writes for 3.5 and 3.6 s, and fresh searches for 7.0 and 8.4 s. Profiles of the same benchmark, with all three regions on two cores, led to three changes.

| Change | CPU seconds before | After |
|---|---|---|
| A new epoch makes `CompactionQueue` visit only the copies that had work at their last visit, instead of all. Passes in the 40 s from a switchover, per node | 0.66-0.78 (one run) | 0.13-0.33 (three runs), which is mostly the visits of active copies |
| `Generations.mergeWindow` compares two windows before it looks a generation up | 1.2 of the new leader's controller thread, with 4,000 unfrozen generations | Not measured: no later run had such windows |
| `Generations.enterAdopted` starts at the first adopted generation | 0.8 and 1.3 in merges that adopted generations of the 400 streams | Not measured |

The first guess was that the scan only costs CPU time. It also held a lock that the node's next cluster state waited for ([passes-1](bugs/passes-1-compaction-passes-block-cluster-state.md)).
After a clean restart of all regions with 74,000 copies each, reads were complete everywhere after 271 s before that fix and 201 s with it, and the worst catalog staleness fell from 67 to 18 s (one run each).

**No shorter switchover was shown.** The two cores were about 90% busy in each run, a fifth of that in the JIT compiler, and the state of the cluster mattered more than the build:

| Run | Build | Write stall without ids, s | Longest stall of fresh searches, s |
|---|---|---|---|
| 10 minutes after the last promotion | With the first two changes | 6.1 | 8.9 |
| 45 s after another switchover | The same | 10.9 | 15.9 |
| After another switchover, 7 minutes after a restart | The same | 18.8 | 45.4 |
| The same | Before | 19.4 | 51.3 |

**Starved regions can keep deposing each other.** A switchover with ten unfrozen generations per stream, made before these changes, began a series of 15 promotions in 20 minutes, which two restarts prolonged. Five came with the fix of passes-1.
A new leader merges its members' catalogs on the thread that renews its lease. That took about 2.5 CPU seconds, and the thread got about a seventh of a core, so the 15 s lease probably ended meanwhile. Each promotion then added 400 generations
to the next merge, and nothing freezes while reads are incomplete. The series ended by itself. A merge in bounded batches, or an election delay that grows with recent promotions, was not built.

## What remains in proportion to the history

- A node's start opens each of its copies, and counts the votes for those that it leads.
- After a change of role, the controller recomputes every retention deadline (0.3-0.4 CPU seconds for 73,000 indices), and the first searches rebuild their sets of idle shards (0.2 s per node).
- After a rollover, the first create with an id decodes every generation of its stream. After a promotion that took 0.6-0.7 s for 400 streams.
- The merge of a report walks the list of a stream's generations.
- `accept_loss` unfreezes every generation.

## When a generation freezes and unfreezes

The leader freezes a generation once it has left the retry window, or has been rolled over for `cluster.generation.freeze_delay`. The catalog then records the end and the
digest of each shard's log, and a follower freezes its copy once it has the same. Promotions, switchovers and reports skip a generation that both clusters have frozen. Its
copies pull nothing, are as fresh as their node's catalog, and keep their term when their node restarts.

An update, a delete, a compaction or the check of a replayed id unfreezes the generation for that delay, and waits about 0.2 s for it. A tail, a damaged primary,
a repair and a paused follower unfreeze it too. `accept_loss` unfreezes every generation, and so does the return of a leader that it gave up. Nothing freezes while reads are `incomplete`.
