# residual-40: a controller can hang if it meets an undecodable Raft entry while it restarts Raft

Status: fixed

- **Kind.** Hang. Found by a model's reading of the fixed bugs. A test of the state machine shows the exception. The hang itself was not reproduced.
- **Conditions.** The state machine applies an entry that it cannot decode while the supervisor closes Raft.
- **Cause.** The decoding throws, and a Ratis updater that gets an exception during a close neither applies entries nor ends.
- **Remains from** [lease-1](lease-1-raft-close-hangs-on-full-disk.md).
- **Fix.** The state machine records the failure, as it does for a failed write, and gives the entry no effect. It takes no snapshot until Raft has restarted.
- **Cost.** None.
- **Test.** `MetadataStateMachineTest.undecodableEntryStopsRaftWithoutAnException`.
