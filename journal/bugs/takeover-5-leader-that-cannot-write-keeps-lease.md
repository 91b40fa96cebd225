# takeover-5: a leader whose nodes cannot write keeps its lease, and no region takes over

Status: fixed

- **Found by** a model tester of takeovers. Kind: no region takes writes.
- **How it showed.** With the fsync of `wal/` hung on all nodes of home, home answered `writable: false` and kept renewing its lease. So did a dedicated controller whose data node was dead.
  Both repeated on real processes, with no write for the 60 s that the scripts wait.
- **Cause.** The lease showed only that the controllers ran.
- **Fix.** Such a leader [yields](../yielding-leader.md) to a member that can write. Writes resumed after 33 s with hung logs, and after 26 s with the dead node.
- **Tests.** `FailoverAgentTest.leaderThatCannotWrite*` and `loadThatStallsEveryLeaderMovesAtGrowingIntervals`, and `ScriptedFailoverTest.leaderWithoutDataNodesYieldsToAFollower`.
- **Scripts.** `system-tests/cases/controllers/takeover_5_leader_with_hung_logs_keeps_lease.py` and `takeover_5_leader_without_data_nodes_keeps_lease.py`
