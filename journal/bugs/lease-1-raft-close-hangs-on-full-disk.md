# lease-1: a controller whose disk fills while it restarts Raft never rejoins

Status: fixed

- **Found by** one run of `DiskFailureTest.nodesRecoverUnaidedAfterOneAndThenEveryDiskWasFull` on a loaded machine.
- **How it showed.** A controller was replaying its log when every disk filled. After space was freed it had neither closed its log nor
  restarted Raft, so the other two could not finish their boot, and no leader was elected in two minutes. Forty attempts with one node did
  not repeat it; the cause is inferred from the files and from Ratis's source.
- **Cause.** The supervisor closed Raft after a failed log write, and waited for Ratis's updater thread. That thread then failed to store
  the members, and `notifyConfigurationChanged` threw. An updater that gets an exception during a close neither applies entries nor ends.
- **Fix.** The state machine records the failure instead of throwing, which makes the supervisor restart Raft, and takes no snapshot until
  then.
- **Same mistake.** Ratis catches the I/O errors of `takeSnapshot`. An entry that cannot be decoded still throws, but needs a close at the
  same moment to hang.
- **Cost.** None.
- **Tests.** `MetadataStateMachineTest`.
