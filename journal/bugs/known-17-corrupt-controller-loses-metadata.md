# known-17: one controller's old disk and another's lost Raft files undo committed metadata unnoticed

Status: fixed

- **Found by** a model that read the remainder of [boot-1](boot-1-old-and-empty-controller-lose-metadata.md), and shown by a model tester of the promises. Kind: lost data.
- **Trigger.** With controller C down, A and B commit a change. A returns from a snapshot, B with corrupt or missing Raft files, and C as it was.
- **How it showed.** An acknowledged `min_age` of 365 days reverted to 100 s, with green health, and retention deleted the index.
- **Cause.** B's answer completed the polls although B had lost its log.
- **Fix.** An empty log's answer counts only if it names the last entry that it had synced, from `raft/synced`. The others then require that entry of a candidate. The same holds for a log that was cut short.
  If they have the entry, as they usually do, no operator is needed. Otherwise the `problem` asks for `_trust_local_log`.
- **Rejected.** *Never counting an empty log.* Every restart of a cluster with one corrupt controller would need an operator.
- **Cost.** The call is now needed if another controller restarts before the damaged one has copied the log, and the damaged one has lost all of `raft/`, runs 0.4.0, has restarted once more, or alone held an uncommitted entry.
- **Test.** `VoteGuardTest.peerThatHasLostItsLogCountsOnlyWithItsLastEntry`, and `system-tests/cases/controllers/known_17_corrupt_controller_loses_metadata.py`.
