# durability-3: the directories of the Raft log, and a new `data_dir`, are never fsynced

Status: fixed

- **Found by** a model tester of durability, with a library that keeps only what was fsynced. XFS and ext4 did not show it. Kind: lost data. Trigger: one power loss.
- **How it showed.** `raft/UUID/current/` was gone, and the only controller founded a new cluster. With a new `data_dir`, the node started empty.
- **Cause.** Ratis syncs no directory, and the node created `data_dir` with a plain `mkdir`.
- **Fix.** `RaftFileSync` syncs both directories before the first entry of a segment counts as stored, after a truncation, and before any message that depends on `raft-meta`. `data_dir` is created durably.
  The only controller refuses to start if its files name a cluster and it has no log, or if the log ends before `raft/synced`.
- **Same mistake.** A copy's directory stayed unsynced if the fsync after its `mkdir` failed, or the node was killed before it. That was only read.
- **Cost.** Two fsyncs per term, vote and segment.
- **Test.** `ControllerRepairTest.onlyControllerRefusesALogThatHasLostItsEnd`, and `system-tests/cases/controllers/durability_3_directories_not_synced.py`.
