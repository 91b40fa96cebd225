# store-4: a controller whose open Raft segment ends before its snapshot never replicates again

Status: open

Found by a model tester of the controllers, who read the code against the sources of Apache Ratis 3.3.1.

- Kind: broken promise. Trigger: a truncated file on one controller.
- Promise: a controller recovers from corrupt Raft files by itself.
- Shows: after a clean stop, `log_inprogress_*` loses its second half. The controller starts, and refuses every append with "gap between entries".
  Health was green in two runs and yellow in one, since `RaftMember.listLaggingFollowers` tolerates 200 entries. Nothing repairs it. When another controller fails, the cluster commits nothing.
- Cause: `SegmentedRaftLog.loadLogSegments` purges only closed segments if the log ends before the snapshot. The open one stays, and the next entry does not
  follow it. The failed append does not call `notifyLogFailed`, so `RaftMember.isRunning` stays true.
- Suggested fix: in `RaftMember`, fail the start if a nonempty log ends before the snapshot, or remove those segments first, since the snapshot covers them.
- Same mistake: a kill between the installation of a snapshot and the asynchronous closing of the open segment (`SegmentedRaftLog.onSnapshotInstalled`)
  leaves the same files without any disk fault (read, not run). `RaftMember.getLastEntry` then also reports less than the snapshot holds to the others' polls.
- Script: system-tests/cases/controllers/store_4_raft_log_ends_before_snapshot.py
