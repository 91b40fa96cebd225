# store-3: one controller's corrupt snapshot digest stops the whole control plane

Status: fixed

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: hang. Trigger: one damaged byte on one controller.
- Promise: a controller recovers from corrupt Raft files by itself, and health is yellow while one does not replicate.
- Shows: one byte of any `snapshot.*.md5` is not hexadecimal, and the log has been purged. The controller starts, appends entries, and health is green.
  Once it is elected, the cluster has no ready Raft leader, although the two others are intact. Catalog changes time out, and no node can join.
- Cause: `SimpleStateMachineStorage.loadLatestSnapshot` catches the `IOException` and returns null. `MetadataStateMachine.loadSnapshot` takes that for
  a first start. Ratis's `StateMachineUpdater` then waits for entry 0, which was purged, and applies nothing. As the leader it keeps sending heartbeats, and never becomes ready.

## Fix

`RaftFileCheck` parses every digest before Ratis starts, and requires a snapshot for the entries before the first segment. Otherwise the controller moves its files aside.

## Same mistake

The second check covers missing snapshots and a kill during an installation.

## Cost

The only controller refuses to start until the digest file is deleted.

## Test

`ControllerRepairTest.controllerWithADamagedSnapshotOrATruncatedLogCopiesTheMetadata`, and `system-tests/cases/controllers/store_3_corrupt_snapshot_digest.py`.
