# Recovering acknowledged tails after a region failover

This entry records the first release. [Merging by origin](merge-by-origin.md) replaced its re-applied operations and content comparison.

## Problem

A promoted follower can lack operations that the old leader acknowledged. The old leader holds them, the other follower
may hold some, and either can return after further failovers. Each operation must end up in the new leader's log exactly
once, without copying shards across regions.

## Who drives

The first plan had the cluster with the tail push it. That cluster would have had to know when it may roll back, and the
leader when nobody will push any more: two states to agree across regions. With a pull there is one. The leader's
placement lists its tail sources, and a source gets no upstream, so cannot roll back, until the leader removes its entry.

## Finding the fork

| Option | Cost | Verdict |
|---|---|---|
| Binary search over digests | About 30 round trips of 80-140 ms for a billion operations (calculated). Digests exist only at record boundaries, which differ after the fork | Not built |
| The end of each epoch in each log | One round trip and about 10 B per epoch | Chosen |

One leader writes each epoch, so Raft's log-matching argument applies to epochs. The digest at the fork is still compared.

That argument fails when a leader was restored from an old disk, or when two clusters were promoted to one epoch. The
digests then differed, the export threw, and it was retried forever. The binary search now runs in that case only, and the
source's branch gets an epoch number derived from its first digest, so that a second source of it is recognized.

A corrupt only copy was retried forever too. Skipping it at once would discard what a restored file could still deliver,
so it is skipped only when the index is not `incomplete`, which `accept_loss` brings about.

## Exactly once

Ids cannot tell whether an operation was already recovered: a client may have deleted the document since, and a second
source would resurrect it. A mark per source cluster fails too. With home, east and west leading in turn, west gets home's
tail both from home and, re-applied at other sequence numbers, from east. So each re-applied operation logs its origin
(epoch, sequence number), and `LogLineage` derives a high-water mark per origin epoch from the log alone. An operation that
changes nothing still logs a no-op, so the mark cannot disagree with the data after a crash.

Conflicts compare content, not versions. Sequence numbers mean nothing across a fork, and a client that retries the same
update on the new leader is no conflict. A conflict is committed to the conflict stream before the mark passes it.

## Rolling back

| Option | Cross-region bytes in `TailRecoveryTest` |
|---|---|
| Import the new leader's commit | At least 4,000,000, the random content of the forked shard (calculated) |
| Index the shared prefix from local history | 58,000-93,000 in 7 runs (measured; all traffic from home's restart to convergence, mostly leases, catalog and probes) |

The price is CPU and an upload inside the region. Reusing the segments that end before the fork would avoid most of that;
it is not built, because streams normally fast-forward and never roll back.

Two things would have silently undone this. A new leader has no retention lease for a returning region and would have
answered "history gone"; it now serves the history of indices from earlier epochs. And the design's logged seal, written
to each old shard after a promotion, would have forked every one of them.

## Bytes for a large tail

A tail of 100,000 freight events is 3.25 MB, and two regions lack it, so the minimum is 6.5 MB. All figures are measured.

| Path | Cross-region bytes | Against the minimum |
|---|---|---|
| Fast-forward (two runs) | 6.46 and 6.49 MB | 1.0x |
| Re-apply, first version | 51.8 MB | 8.0x |
| Re-apply, operations compressed with zstd | 17.7 MB | 2.7x |
| The source's records as logged, and no crossing back | 9.1 MB | 1.4x |

The first version assumed that the transport compresses the following connection. It does not, and the test above, whose
tail is tiny, did not show it.

The 177 B per event were 63 to the new leader and 57 to each other region, where every operation carries an explicit id
and an origin. Three crossings against two are 1.5x before any overhead, so no encoding could meet the goal: deriving ids
from the origin would have given 1.7x (calculated).

| Change | Bytes per tail event |
|---|---|
| The new leader decodes the source's records itself. It has the dictionary of the shared prefix, and the records carry the rest | 63 to 32 |
| The tail's origin gets a description of each re-applied record, encodes it again from its own log and compares a checksum. For that, the encoder drops its statistics before such a record | 57 to 0.3; 32 more for each event of the new leader |

The second change costs the returning region the CPU of one more re-apply: recovery took 17-30 s instead of 12-14 s, on a
machine whose load varied. It falls back to following if a record differs.

With 100,000 events on the new leader as well, the result was still 1.86x. The guess was a failed replay. In fact the
forked log ended on one of the leader's record boundaries, and the leader streamed 5.7 MB before the follower had compared
digests. A follower now sends its digest when it subscribes, which gives 1.27x.

## One create per id and stream

| Option | Why not |
|---|---|
| Log a seal in the old shard; the new primary asks it about ids | Forks the log, as above. Needs a new message and a waiting state on the primary |
| Copy the old generation's ids, or a filter of them, to the new one | Memory per id, and shard counts change at a rollover |
| The coordinator sends the create to each generation of the window in turn (chosen) | Costs a round trip and a second forwarding of the source inside the window |

A primary that knows of the rollover refuses ids that it lacks. That needs no log entry: it reads the rollover and its own
term from one cluster state, so every later primary knows the rollover as well.

A retry on the new leader cannot see a tail, so recovery deletes the earlier copy afterwards. That sweep races with a
create that has passed the old shard but not yet reached the write index. The race is likely when the old leader is alive,
because retries and recovery then start together. Waiting out the write timeout would delay `incomplete` by a minute and
prove nothing. A second check by the coordinator is lost if it crashes. Reservations in the primary's memory are lost in
an election. A rollover before the sweep closes the race with no new state: the create is either visible in the sealed
index, or refused and restarted from the oldest generation. It costs extra backing indices, only on streams that use
client ids and had a tail.

Two holes in this design were found later by reading, and each stored a create twice on real processes
(`FailoverRetryTest`).

| Hole | Options | Choice |
|---|---|---|
| Every recovered shard rolled the stream over. With 12 shards that pushed the tail's index out of the window of 10 generations, and a retry got 201 | Raise the limit: a stream may have 1,024 shards. One rollover per index: its shards' primaries would have to coordinate | These rollovers do not count. Shards that recover together share one, by naming the write index that they saw after a read barrier |
| The sweep's start lived only in the leader's placement. A failback that came before the sweep left both copies for good, because the returning leader had nothing to import | Refuse a promotion during recovery: an election cannot wait. Mirror the start position: it does not exist before the import begins | `incomplete` is mirrored already, so a cluster that is promoted with it sweeps those shards from 0. Generations that overlap no other epoch are skipped |
| `accept_loss` cleared that flag, and with it the sweep after a failback | Leave `incomplete` set: clearing it is the call's purpose | A second mirrored flag stays until every source is recovered. The sweep is a tail source under the leader's own name, so it waits for no other cluster |

## Evidence

`TailImportTest` runs the real engine and writer through 11 random failovers per seed, with crashes and client writes
between any two steps; 1,500 seeds passed, and 40 run by default. `TailRecoveryTest` and `RolloverRetryTest` run real processes. No test forces the sweep's race.
