# crash-3: a shortage of file descriptors makes a controller discard intact Raft files

Status: fixed

- **Found by** a model tester of crashes, on real processes. Kind: a lost Raft log. Trigger: more client connections than the limit of descriptors, and an election.
- **How it showed.** `moved the Raft files to raft-corrupt-*`, caused by `Too many open files`. In one run all three controllers did so.
- **Cause.** Every second failure of a start counted as corruption, unless a list of exceptions named it.
- **Fix.** `RaftRecovery` reads all files before Ratis does, and only its verdict moves them: a wrong checksum, header or index, a gap, or a file that opens but cannot be read for 30 s. After any other failure the start is repeated every second, and the `problem` names the cause.
  HTTP connections now take at most three quarters of the descriptors.
- **Cost.** A start reads the log twice. Below about 22,000 descriptors, a node accepts fewer connections.
- **Test.** `ControllerRepairTest.failedStartWithoutEvidenceOfDamageMovesNothing`, and `system-tests/cases/controllers/crash_3_descriptor_shortage_discards_raft_files.py`.
