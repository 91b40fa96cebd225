# store-5: a data node that runs through `_trust_local_log` acknowledges writes into a dropped index

Status: open

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: lost data. Trigger: the documented procedure for a majority that has lost its Raft files.
- Promise: `_trust_local_log` revives the cluster, and nodes drop the indices that the survivor does not know. A write that is acknowledged afterwards survives.
- Shows: the survivor lacks an index whose copy is on a data node that keeps running. After the revival the controllers are green, and the data node
  still lists the index, ten minutes and 80 catalog changes later. It answers 201 to new events. Its next restart deletes the index with all of them.
- Cause: `StateReplica.fetchFrom` and `StatePublisher.encodeChange` identify a state by its version alone. The node waits until the revived history reaches its version, and then
  applies that history's deltas to the abandoned state. Its session id is unchanged, so the controllers take it for alive and current.
- Suggested fix: send the version tag, which catalog polls already use, with each fetch. If the tag differs, or the node is ahead of a confirmed leader, stop the node or give it
  the whole state, and let it acknowledge nothing until then.
- Same mistake: `VersionWaiters` and `Heartbeats.recordLeaderStatus` assume that versions and Raft terms only rise. operator-4 is the same mistake between controllers.
- Script: system-tests/cases/controllers/store_5_data_node_keeps_abandoned_state.py
