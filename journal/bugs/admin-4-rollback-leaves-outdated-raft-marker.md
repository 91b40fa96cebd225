# admin-4: after a rollback to 0.4.0, an outdated `raft/synced` lets damage pass for an interrupted write

Status: fixed

- **Found by** a model tester of the operator's tools, on real processes. Kind: lost catalog changes. It takes a rollback before the feature level has risen, a kill, one damaged byte, and a start on the new release.
- **Promise.** The only controller refuses to start on corrupt Raft files, and changes nothing (controller.md). Without the earlier upgrade, the same files get that refusal.
- **How it shows.** The controller runs on the new release, and then on 0.4.0, where a policy is put 20 times. It is killed, and a byte in the tenth change is inverted. The new release logs
  "discarding the interrupted write", cuts off eleven acknowledged changes, and serves a `min_age` of 9d instead of 20d with green health. After SIGTERM nothing was lost.
- **Cause.** 0.4.0 neither updates nor deletes `raft/synced`. `RaftRecovery.addSegment` takes any invalid entry after the marker for torn, even if valid entries follow it.
- **Fix.** The marker counts only beside the empty file `raft/write-check`. 0.3.0 and 0.4.0 write and delete a file of that name before they start Raft, so after a rollback the rule for a missing marker applies, with any number of controllers.
  That rule is stricter now: only the start of an entry with zeros after it is torn, so a damaged last entry is corruption too.
- **Rejected.** *Distrusting a marker from before the open segment.* A follower of 0.4.0 can append to the same segment, and the first batch of a new segment would need the weaker rule.
- **Test.** `RaftRecoveryTest.damagedLastEntryIsCorruptionWithoutAMarker`, and `system-tests/cases/operator/admin_4_rollback_leaves_outdated_raft_marker.py`
