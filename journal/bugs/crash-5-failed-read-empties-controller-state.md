# crash-5: after one failed read, a controller runs on an empty state and stores it as its snapshot

Status: fixed

- **Found by** a model tester of crashes, on real processes. Kind: lost metadata. Trigger: one failed `open` at the start of a controller.
- **How it showed.** The cluster stayed green. The controller's next snapshot had 18 bytes, and when it was elected, it founded a new cluster.
- **Cause.** Ratis's `loadLatestSnapshot` returns null after an `IOException`. The state machine then skipped every delta, because its base version differed.
- **Fix.** `RaftSnapshots` finds and reads the snapshot, at a start and after an installation, and lets every error through. A delta whose base is ahead of the state stops the member as evidence of damage.
  So a controller that 0.4.0 has left with such a snapshot moves its files aside and copies the metadata, as soon as a leader sends it a change.
- **Same mistake.** `DataDirectory` took a failed `stat` for a missing boot record or copy. That was only read.
- **Test.** `MetadataStateMachineTest`, and `system-tests/cases/controllers/crash_5_failed_read_empties_controller_state.py`.
