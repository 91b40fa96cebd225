# The cost of checking client ids in earlier generations

## Problem

A create with an id is checked in every generation of the retry window. With TLS, client ids, 16 streams and four generations in that window, one region of three nodes
spent 37 of about 105 us per event in the term directory (async-profiler, 15,000 events/s on four EPYC cores with other load on the machine). Each id and generation took
9 us: a system call and a scan of a 2 KB page per run, and an exception that told a UUID from a generated id. The same lookup in the write index took 1.1 us.

## Changes

| Change | Reason |
|---|---|
| A loaded, unsealed generation answers from its own Bloom filters | The directory is there to avoid opening a cold shard. A generation in the retry window is loaded anyway |
| The directory remembers 16,384 ids that no run has | Cold or sealed generations then cost one read per id and node, and not one per generation |
| An id is parsed only as a generated id of the shard's own index | Its first characters then rule out a UUID without an exception |
| `PackedId` classifies characters by a table | An id is packed once per request that carries it, and random hex digits defeated branch prediction: 1.0 us per event |

## Replays after an outage

A tail with client ids needs a fence: a create that checked a generation before the tail arrived must not reach the write index unnoticed. The fence was a rollover, per shard and holder of a tail.
Five failovers of 400 streams added up to 220 generations each to the 400 of the promotion, and every replayed create checked those too.

| Option | Verdict |
|---|---|
| One rollover per stream, delayed until its other imports have ended | Not built. A slow holder would delay every shard's merge, and each holder that returns later still adds a generation |
| A counter in the write index, the check round | Chosen. A create carries the round in which it was checked, and the primary refuses an older one as it does after a rollover |

Each of five failovers since added exactly 400 generations. The change caused [fence-1](bugs/fence-1-token-read-misses-fenced-removal.md), because one reader had relied on the rollover.

Two more changes have no measurement of their own:

- Checks have their own threads. On the workers' queue, a replay's checks made the primary refuse events without ids.
- A node that checks an id in several generations receives and decodes it once. It still looks the id up in each of them.
