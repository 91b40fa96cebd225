# snapshot-9: an empty cluster refuses a snapshot's global state

Status: fixed

- **Found by** a model tester of snapshots. Kind: a backup that cannot be restored. It needs no fault.
- **How it showed.** A follower's local template overlapped one of the leader. The restore of its snapshot with `include_global_state` got 400, and restored nothing.
- **Cause.** Each resource passed the checks of a user's `PUT`, which mirroring, merges and earlier releases do not apply.
- **Fix.** `Command.is_restored` skips the checks of content and overlap. The limits, the feature level and the checks that protect existing streams and indices still apply.
- **Cost.** A restored template can overlap one that the cluster has. `IndexTemplate.findMatching` then decides as after a merge.
- **Test.** `RestoresTest.overlappingTemplatesAreRefusedOnlyFromAUser`
- **Script.** `system-tests/cases/snapshots/snapshot_9_global_state_cannot_be_restored.py`
