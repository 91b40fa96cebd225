# admin-4: after a rollback to 0.4.0, an outdated `raft/synced` lets damage pass for an interrupted write

Status: open

- **Found by** a model tester of the operator's tools, on real processes. Kind: lost catalog changes. It takes a rollback before the feature level has risen, a kill, one damaged byte, and a start on the new release.
- **Promise.** The only controller refuses to start on corrupt Raft files, and changes nothing (controller.md). Without the earlier upgrade, the same files get that refusal.
- **How it shows.** The controller runs on the new release, and then on 0.4.0, where a policy is put 20 times. It is killed, and a byte in the tenth change is inverted. The new release logs
  "discarding the interrupted write", cuts off eleven acknowledged changes, and serves a `min_age` of 9d instead of 20d with green health. After SIGTERM nothing was lost.
- **Cause.** 0.4.0 neither updates nor deletes `raft/synced`. `RaftRecovery.addSegment` takes any invalid entry after the marker for torn, even if valid entries follow it.
- **Suggested fix** (not tested). Recognize a marker that another release has run past, for example because the open segment began after it with a later term and no boot of this release recorded that. Then apply the rule for a missing marker.
- **Same mistake** (read). With three controllers the log is cut in the same way, and its owner reports no lost entry.
- **Test.** `system-tests/cases/operator/admin_4_rollback_leaves_outdated_raft_marker.py`
