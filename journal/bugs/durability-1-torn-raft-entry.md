# durability-1: one torn Raft entry stops a single node for good, and takes all metadata from three controllers

Status: fixed

- **Found by** a model tester of durability, on real processes. Kind: lost data. Trigger: a SIGKILL or a power loss during the write of a Raft entry.
- **How it showed.** A single node exited at every start with `Failed to initRaftLog`. Three controllers that lost power together all moved their logs to `raft-corrupt-*`, and `_trust_local_log` did not help.
- **Cause.** Ratis fills its open segment with zeros in advance, so a partly written entry fails its checksum instead of ending the file. Every such failure counted as corruption.
- **Fix.** `raft/synced` names the last synced entry, and is fsynced before that entry counts as stored. `RaftRecovery` cuts off invalid bytes after it, and reports those up to it as damage.
  Without the file, as in the data of 0.4.0, only the start of an entry with zeros after it is torn. The error names its root cause. [raft-files](../raft-files.md) has the rejected options.
- **Same mistake.** A kill between the renames of a snapshot's installation, between that and the purge of the log, or between the truncation of a segment and its rename. Recovery finishes or undoes each.
- **Cost.** A second fsync per batch of Raft entries.
- **Test.** `RaftRecoveryTest`, `RaftRpcTest.markerFollowsTheLogBeforeEachAnswer`, `system-tests/cases/controllers/durability_1_kill_tears_raft_entry.py` and `durability_1_torn_raft_entry.py`.
