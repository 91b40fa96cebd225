# stalls-1: a slow disk under the Raft leader leaves no region writable

Status: fixed

- **Found by** a model tester of gray failures.
- **How it showed.** With 5 s fsyncs on that node and frequent rollovers, no region completed a bulk for 86 s, and there was no failover.
- **Cause.** The commit loop sent lease requests, handled their responses and published the lease in three successive commits. The lease
  expired unused, while the requests kept the followers from voting.
- **Fix.** `RenewalPipeline` releases a renewal at once if the cluster's leadership is the same in the committed state and in the
  controller's. The loop keeps handling renewals while a commit is delayed. Any other output, such as a first grant or a vote, still waits
  for its commit. The simulator runs the same rule.
- **Same mistake.** A grantor's answers use the same path. The catalog lease never involves the loop.
- **Rejected.** A separate thread would need a second copy of the agent's state.
- **Cost.** One more thread handoff per Raft entry. During a switchover, renewals still wait for commits.
- **Tests.** `RenewalPipelineTest`, and the simulator's `SINGLE_WRITABLE_REGION` with renewals during commits.
