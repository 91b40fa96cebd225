# core-5: a restricted follower waits for its lost leader while another cluster leads below its epoch

Status: open

- **Found by** a model tester of the core, on real processes with the fix of [core-4](core-4-restricted-follower-ignores-restored-leader.md). Kind: outage without an end, with green health.
- **Promises.** A follower with a restricted certificate follows a restored leader after its own `accept_loss`. Health lists each problem.
- **Trigger.** The leader's region is lost for good, and another region is restored from a backup that predates the follower's epoch.
- **How it shows.** The follower keeps the lost cluster as its leader and mirrors nothing. Health is green, and `accept_loss` on it gets 503.
- **Cause.** `LeaderDiscovery.joinLineage` sets `is_leader_behind` only for a response from the follower's recorded leader. `FailoverEndpoints.acceptLoss` otherwise waits for that leader to confirm the catalog.
- **Suggested fix** (not tested). While the recorded leader is silent, record a seed of the same lineage that claims to lead a lower epoch. Name it in health, and let `accept_loss` join that cluster.
  A former leader that is merely cut off makes the same claim, so count only one that has accepted a loss after a restore.
- **Same mistake.** None found.
- **Test.** `system-tests/cases/security/core_5_restricted_follower_waits_for_lost_leader.py`
