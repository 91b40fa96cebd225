# store-4: a controller whose open Raft segment ends before its snapshot never replicates again

Status: fixed

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: broken promise. Trigger: a truncated file on one controller.
- Promise: a controller recovers from corrupt Raft files by itself.
- Shows: after a clean stop, `log_inprogress_*` loses its second half. The controller starts, and refuses every append with "gap between entries".
  Health was green in two runs and yellow in one, since `RaftMember.listLaggingFollowers` tolerates 200 entries. Nothing repairs it. When another controller fails, the cluster commits nothing.
- Cause: `SegmentedRaftLog.loadLogSegments` purges only closed segments if the log ends before the snapshot. The open one stays, and the next entry does not
  follow it. The failed append does not call `notifyLogFailed`, so `RaftMember.isRunning` stays true.

## Fix

`RaftMember` fails its start if the loaded log ends before the snapshot, so the controller moves its files aside and copies the metadata.

## Same mistake

A kill just after the installation of a snapshot takes the same path.

## Cost

The intact snapshot is not reused, and the only controller refuses to start.

## Test

`ControllerRepairTest.controllerWithADamagedSnapshotOrATruncatedLogCopiesTheMetadata`, and `system-tests/cases/controllers/store_4_raft_log_ends_before_snapshot.py`.
