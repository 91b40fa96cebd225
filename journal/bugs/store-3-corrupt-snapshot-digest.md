# store-3: one controller's corrupt snapshot digest stops the whole control plane

Status: open

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: hang. Trigger: one damaged byte on one controller.
- Promise: a controller recovers from corrupt Raft files by itself, and health is yellow while one does not replicate.
- Shows: one byte of any `snapshot.*.md5` is not hexadecimal, and the log has been purged. The controller starts, appends entries, and health is green.
  Once it is elected, the cluster has no ready Raft leader, although the two others are intact. Catalog changes time out, and no node can join.
- Cause: `SimpleStateMachineStorage.loadLatestSnapshot` catches the `IOException` and returns null. `MetadataStateMachine.loadSnapshot` takes that for
  a first start. Ratis's `StateMachineUpdater` then waits for entry 0, which was purged, and applies nothing. As the leader it keeps sending heartbeats, and never becomes ready.
- Suggested fix: in `RaftMember`, fail the start if the log starts after the snapshot's index plus one, so that `RaftSupervisor` moves the files aside.
  Let a leader that is not ready within a bound step down, and report a controller whose applied index lags.
- Same mistake: missing snapshot files give the same state. Such a node also did not stop within 30 s of SIGTERM, since the updater never reaches its stop index.
  A kill between the two renames of `SnapshotManager.finalizeSnapshot` leaves no snapshot, and Ratis never syncs an installed snapshot before it purges the log (read, not run).
- Script: system-tests/cases/controllers/store_3_corrupt_snapshot_digest.py
