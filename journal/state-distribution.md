# Distributing large changes of the cluster state

## Problem

On [63 nodes with 69,000 shards](where-the-time-goes.md), a promoted region stopped taking writes a few seconds after it had begun, and did not recover in 200 s. Its nodes' state was
156 s old, so none had a catalog lease. The Raft leader was healthy, and its thread `metadata-deltas` had no idle time.

Each node long-polls for the change since its own version. The leader merged all later deltas and compressed the result, and cached only the last such result, on the
assumption that all nodes ask for the same one. That holds while changes are small. A promotion rewrote every shard in batches, so the nodes fell to different versions, and each needed its own encoding of up to
138,000 entities, which takes seconds. With 63 nodes the queue was longer than the 30 s timeout. Nodes sent their requests again, the leader still served the
abandoned ones, and no response arrived in time any more. The parts of a large response were served by the same thread, so the other regions' catalog transfers timed out and restarted too.

## Options

| Option | Encoding work for N nodes and a change of E entities | Result |
|---|---|---|
| Drop abandoned requests, or raise the timeout | N x E | Ends the collapse, but the last node waits minutes |
| Cache more results | N x E, as long as the versions differ | No gain |
| Send each Raft entry by itself | E | A node that was paused for 30 s needs thousands of round trips, and a slow one never catches up |
| A snapshot for every node that lags | One state | Each node decodes the whole state, even for a small change |
| **End each delta at a boundary** | E + N x 2,000 | Chosen |

The history marks a boundary after every 2,000 changed entities, and before and after each larger step. A delta ends at the next boundary. After one response of at most 2,000 entities, all lagging nodes are
therefore at the same versions, and a cache of 128 results serves them. A node that is nearly current still gets one merged delta. The protocol is unchanged, since nodes always accepted any later version.

In `ChangeEncoderTest`, 60 nodes at different versions need a change of 20,000 indices that is followed by 40 more batches. The leader encodes under 77,000 indices; one delta per node would hold 1.2 million.

Other clusters' catalog deltas cannot end early, because their freshness mark describes the current state. They now have a thread of their own, and parts are served without one.

## Left alone

- Every upload to the object store is a state change that all nodes receive: 16 a second at the full load, and 42 while sealing. An idle node spends 0.014 cores on them and on heartbeats. A minimum interval
  between responses would have to exceed 60 ms to save any, and would add as much to the staleness of followers. The controller [now groups those commands](idle-shards.md#why-the-promises-hold) instead.
- The transport compresses these responses a second time between zones. At 100 changes a second, that was 60% of the leader's `transport-metadata` thread.
