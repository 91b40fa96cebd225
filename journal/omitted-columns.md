# Copies that nobody searches

## Problem

In the main job nobody searches the leader region, yet its three copies indexed, flushed and merged every event: 19.0 us per event at `43a9ebe2` (nine nodes on 12 shared
Intel cores). An hour later the backups replace all of that by their primary's sealed files. A prototype that omitted the backups' columns and all merges took 5.2 us, with [value plans](value-plans.md).

A copy that is promoted or newly searched must meet the latency limits within 30 s.

## Design

| Question | Choice | Rejected |
|---|---|---|
| Who omits columns | A backup of a leader's generation, until it is searched or gets an explicit id | The primary too: it seals from columns, and its files bootstrap other copies |
| What the first search does | The copy declines it, as a settling copy does, and rewrites its segments in the background. If every copy declines, the search waits for that | Columns on the heap, as in the prototype: an hour of a busy stream takes gigabytes, and every reader of a segment would have two cases |
| How much may be put off | 4 million small operations per copy and 8 million per node. Two threads rebuild that in 12 to 20 s (calculated from 3 to 5 us each) | No bound: the busiest of 400 streams takes 164 million events an hour, which is ten minutes of indexing |
| Merges of unsearched copies | 32 flushes at once, so each event is rewritten once and not twice | None: that stream would have 5,000 segments |
| The term directory | Waits for the sealed files of such a copy | Indexing at the rollover, which would build the columns |

No search can read a segment without columns: a view is not created while the shard has one, and the segment throws if it is asked for a column.

## A promotion, measured

`benchmarks/faults/measure_column_build.py` fills two shards with 3.9 million events each, kills their primary, and offers bulks and lookups to the other two nodes. They shared four cores with other work.

| One run each | Limits met from | Before that |
|---|---|---|
| Searches wait under the lock of merges | 20 s | Searches waited up to 27 s, or failed |
| Searches wait only for the columns | 30 s | Most searches of the first 20 s failed. Bulks met their limit after 5 s |

No answer was wrong. The goal holds without a margin. The second lock was meant to shorten the wait, and these runs show no gain; the machine's load differed between them.
Building columns field by field, as searches ask for them, would answer a lookup sooner, and was not built.

## What the bounds cost

Calculated for 400 streams by Zipf at 300,000 events/s: the bound per copy lets backups omit half of the events, and the bound per node two thirds of that half on 200 nodes.
Where 35 nodes hold all written copies, as in the run at full size, the bound per node is reached after about eight minutes of an hour (calculated).
Building one copy's segments on several threads would raise both.

## Followers' backups that download merged segments

Not built. A merge costs 0.8 us per event and level on an EPYC. [Adopting segments](indexing-per-region.md) cost the store and its client 3.3 us for 1,250 B, which
is 0.26 us for the 98 B of an event, before the node writes, verifies and preloads the file. The copies also flush at different sequence numbers, so a backup would
have to cut its own segments at its primary's boundaries. That leaves under 2 us per event for four copies, for a second way to change a copy's files.

## The bounds

Until a leader's generation is searched or gets an explicit id, its copies merge 32 flushes at a time, and its backups flush only the history. A backup omits the
columns of at most 4 million small operations, and a node those of 8 million.
