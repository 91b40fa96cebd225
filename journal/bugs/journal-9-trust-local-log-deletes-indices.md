# journal-9: `_trust_local_log` deletes intact indices that the surviving controller does not know

Status: fixed

Found by a model tester at commit 034bf420. Kind: lost data. Trigger: operator action.

## Promises

- `_trust_local_log` revives a cluster whose majority lost its Raft files.
- An acknowledged write survives any failover in the leader cluster.

## How it shows

With home-2 down, create an index with 200 documents. The other two nodes lose only their Raft files, and home-2 gets the call with
`accept_data_loss=true`. Expected: the two intact copies are kept. Actual: both are deleted, reads get 404, and health is green. This is
documented, and the operator has consented.

## Cause

BootValidator.listCurrentCopies omits every copy without a placement, and the host deletes its files.

## Fix

Metadata can be lost only at a boot, so each boot begins a branch with a random id, and the state lists where the last 32 ended
(`MetadataRollbacks`). A node stores the branch, version and highest copy id that its copies depend on. It deletes an unplaced copy only if the
controllers follow that state, and otherwise moves it to `orphaned/` with links to the log, and health is yellow. The log is linked and not replayed, because the
records of deleted copies can exceed the heap.

## Same mistake

- The sweep of the object store deleted the same indices. After a boot it now keeps each unknown index that has an object of a generation above the boot's
  version, and records it in the catalog. That needs no witness, so it also covers a restore that nobody detected.
- A copy that had moved to the node after the survivor's state is kept too, although its index is known.
- Shard terms and session ids were reused. A registration after a rollback raises both above what the disk has seen.

## Rejected

The catalog's marks: a copy does not record its index's origin. A tombstone for each index: it would miss moved copies, and has no bound.

## Cost

One more file, written in the background with two fsyncs after a change of an index, a term or the node's copies. Up to 32 branches of
about 14 bytes in `ClusterInfo`. A crash just after a copy's creation, followed by a boot and the index's deletion, reports a false orphan. Orphaned
objects are reported only in the log, because after a restore the followers usually return their indices.

## Test

`LostMetadataTest`, `MetadataRollbacksTest`, `GarbageCollectorTest`, and `system-tests/cases/journal/journal_9_trust_local_log_deletes_indices.py`.
