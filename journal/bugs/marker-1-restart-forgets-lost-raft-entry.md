# marker-1: a controller forgets at its next restart that its Raft log has lost its end

Status: fixed

- **Found by** a model's reading of the fix of [known-17](known-17-corrupt-controller-loses-metadata.md), and then shown on real processes. Kind: lost metadata.
- **Trigger.** The two controllers that have a change both lose the end of their log, and each restarts twice before a leader is elected.
- **How it showed.** The cluster started with a policy's former `min_age`, and asked for no `_trust_local_log`.
- **Cause.** A start moves `raft/synced` back to the end of the log, and kept the entry that it had named only in memory.
- **Fix.** The start first stores that entry in `raft/lost-entry`. The controller reports it to its peers until its log has reached it.
- **Rejected.** Leaving `raft/synced` ahead of the log. A torn write below it would then count as damage.
- **Cost.** Two fsyncs at such a start. A second restart no longer ends the wait for an operator.
- **Tests.** `RaftRpcTest.lostEntryOutlastsARestart`, and `system-tests/cases/controllers/marker_1_restart_forgets_lost_raft_entry.py`
