# Shard sets: no work for a shard that a search excludes

[Bit sets over one list per stream](shard-positions.md) have since replaced these sets.

## Problem

With 400 streams of 168 generations on one node, a lookup across all streams cost 241 ms of CPU, although the term directory kept it
from opening the shards. The coordinator still resolved and routed each shard, and the node checked each copy's state and freshness.
A search of the last 45 minutes in one stream cost 5 ms: it loaded every generation to read its time bounds, and 68,000 shards exceed
the limit of mapped files.

An excluded shard cannot simply be left out. Its copy may lack a late write that matches, so it must count toward `_freshness` and
must fail the search if it cannot answer.

## Design

- The coordinator divides each stream's rolled-over generations into **sets** by the nodes that hold them in its zone. It repeats this
  only when that stream's indices or copy lists change. The write index stays a single target, because checkpoint tokens name it. A token
  that names an older generation dissolves the sets of its stream for that search.
- A request names a set by 64 bits of the SHA-256 of its shard ids. A node that lacks one answers with an empty response and gets the
  shards. Below the `BRANCHES` feature level the request lists every shard, as before.
- A node divides a set into idle copies with a summary in the term directory, and the others. The idle ones share the freshness of a few
  idle groups. Each raises its stream's counter before it leaves its group, becomes stale or is removed (`IdleWatch`). A search reads the
  groups and then the counter. If the counter has moved or the freshness breaks the promise, every shard takes the old path, which also
  produces the error.
- Summaries give the time bounds, so no shard is loaded for them. The remaining shards are opened one at a time, newest first.

## Options that lost

These were rejected by calculation, except the last, which was built.

| Option | Why not |
|---|---|
| Cache by state version | Every upload changes the version, and some index changes every few seconds. Rebuilding 68,000 entries would then dominate |
| Send the stream's name and the state version | Both nodes must be at that version and choose the same copies. A hash of the content needs neither |
| One freshness bound for the whole node | One unreachable source would make unrelated streams look stale |
| Probe the directory's result for each generation, or copy the node's uncovered shards | Cache misses made this 42% of a one-stream lookup. A run's postings are ordered by stream, so a binary search finds a set's part; the step then took 12%, the lookup included |

## Results

Measured as the CPU time of the HTTP, search and collector threads of one node, in us per search, with one closed-loop client on a
32-core virtual machine at a load average of 20 to 36. The history benchmark loaded the data, which was unsealed and in the page cache,
and added two or three small generations. Each cell has three runs, and the four nodes ran at the same time. "Before" has the term
directory but no sets, and was measured once, later.

| Search | 2 generations | 168 | 168, before | 2, ten times the events | 168, ten times the events |
|---|---|---|---|---|---|
| Events | 24,000 | 2 million | 2 million | 240,000 | 20 million |
| Shipment, one stream | 146, 226, 137 | 229, 326, 203 | 687 | 161, 231, 151 | 256, 346, 221 |
| The same with one hit | 132, 187, 124 | 174, 257, 160 | | 148, 203, 129 | 186, 277, 170 |
| Absent shipment | 121, 110, 91 | 142, 124, 103 | 481 | 146, 125, 104 | 154, 132, 109 |
| Text in the last 45 minutes | 188, 129, 146 | 216, 136, 159 | 5,099 | 224, 153, 172 | 213, 173, 174 |
| Shipment, all streams | 732, 1,556, 714 | 1,295, 2,348, 1,132 | 240,825 | 860, 1,590, 834 | 1,369, 2,191, 1,195 |
| Prefix, one stream (one run) | 408 | 5,503 | | 436 | 6,055 |

A one-stream lookup returns 18.6 hits on average with 168 generations and 9.5 with two, which explains part of its ratio of 1.44 to 1.59.

## What remains

- **Write indices that take writes are not in the directory.** With all 400 of them recently written, the lookup across all streams
  costs 3.0 to 5.6 ms, and up to 8.1 ms in the first seconds; with two generations it costs 2.4 to 3.6 ms. The profile has 36% in searching those shards, 14% in opening them, 16% in
  resolving 400 streams and 10% in the sets. Starting such a read on a search thread gave no measurable gain, but frees the I/O thread.
- **A table in memory for the newest flushes was not built.** Under 15,000 events a second on one node the lookup cost 3.1 ms, and
  almost every write shard had only a memory tail, which such a table does not cover. Searching the shards was 26% of the profile, and
  indexing their new operations, which a flush would otherwise do, 18%. At eight lookups a second that indexing was 64% of the search
  threads' 12 ms. At full load, with about ten segments per write shard, the table would save at most 6 us per event and cost about 4 us
  on nine copies (both calculated).
- **A prefix opens every generation** until it has counted 10,000 matches. Here it also exceeded the limit of mapped files, and unmapping
  cost another 4 ms on other threads.
- Scrolls, points in time, `preference=_primary`, targets that name backing indices, and the failover of a set still cost time per shard.

## A generation that is deleted during a search

It counts as empty. The first rule checked only that a stream of the same name existed and that the epoch was unchanged. A stream that was
deleted and created again during a search then gave half of the old stream as a complete answer. The rule also ignored a leader that
is incomplete without a new epoch. Now the old write index must still be in the stream, and the completion id must be unchanged and not 0.

## Scans that followed the size of a segment

Measured as the median response time on one segment of 2 million documents, three of them deleted.

| Search | Before | After | Change |
|---|---|---|---|
| Two ids | 42 ms | 0.4 ms | Search outward from the interpolated position of the sequence number, in its segment only. An inverse column would cost disk on every segment |
| Scored match | 84 ms | 0.9 ms | Subtract the listed deleted documents from cached field lengths |
| Exact count | 27 ms | 0.2 ms | Subtract them from the length of the postings |

A segment with more than 16,384 deletions still tests every match. `exists` and numeric `terms` asked Lucene for one field's description,
which opened every column; descriptions are now created by name.

## Two other costs that the measurement showed

- The survey of shard sizes sampled every primary to find the changed ones, which took a tenth of a core at 68,000 idle shards. A copy now
  enters a set when it leaves its idle group, and stays there until a survey finds it idle again.
- A restarted node declined searches for up to 10 s even where it held the only copy, and each retry added about 10 ms. It now declines
  only if every shard has a copy on another live node.

## Cold shards

Reads of sealed files block. Once one shard of a lookup has taken 400 us, other threads run the search on the next shards that the page needs
and discard the results, which loads exactly the needed blocks for any query and format. Doing so always would double the work of a cached lookup.
