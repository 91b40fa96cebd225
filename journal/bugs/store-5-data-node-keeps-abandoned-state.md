# store-5: a data node that runs through `_trust_local_log` acknowledges writes into a dropped index

Status: fixed

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: lost data. Trigger: the documented procedure for a majority that has lost its Raft files.
- Promise: `_trust_local_log` revives the cluster, and nodes drop the indices that the survivor does not know. A write that is acknowledged afterwards survives.
- Shows: the survivor lacks an index whose copy is on a data node that keeps running. After the revival the controllers are green, and the data node
  still lists the index, ten minutes and 80 catalog changes later. It answers 201 to new events. Its next restart deletes the index with all of them.
- Cause: `StateReplica.fetchFrom` and `StatePublisher.encodeChange` identify a state by its version alone. The node waits until the revived history reaches its version, and then
  applies that history's deltas to the abandoned state. Its session id is unchanged, so the controllers take it for alive and current.

## Fix

Heartbeats and fetches carry the node's `MetadataPosition` (journal-9). A leader whose state does not follow it grants no lease and sends no
delta. Once it has confirmed its leadership, it answers the fetch with an error, on which the node exits. The next boot sets the copy aside.

## Same mistake

`NodeLeaseTracker` ignored leaders of lower Raft terms for good, so after a revival it took no `announcedEpoch` from them. It now forgets the term when the
branch changes, and `Heartbeats` uses the same term. A node that had heard a higher term could also miss the leader for good: `LeaderClient` rotated over a list
that each response reordered. `VersionWaiters` is safe, since a node's version never falls within a process.

## Cost

About 35 bytes in each heartbeat and fetch. The node needs a restart.

## Test

`ControllerRepairTest.nodeThatRanThroughARollbackGetsNoLeaseOrDelta`, `LeaderClientTest`, and
`system-tests/cases/controllers/store_5_data_node_keeps_abandoned_state.py`. The script waited for green health after the restart. It now also accepts
yellow, if every copy has started and `orphaned_copies` is the only problem.
