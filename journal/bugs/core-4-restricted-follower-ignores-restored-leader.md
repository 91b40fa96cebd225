# core-4: a restricted follower never follows a leader that was restored to below its epoch

Status: fixed

- **Found by** a model tester of the core, on real processes. Kind: outage without an end, with green health.
- **Promises.** A follower with a restricted certificate follows a restored leader after its own `accept_loss`. Health lists each problem.
- **Trigger.** The leader is restored from a backup that predates the follower's epoch, and no unrestricted cluster tells it of that epoch. Restoring one backup twice is enough if the second epoch draws the lower id.
- **How it shows.** The follower mirrors nothing more. Its staleness grows, reads with `max_staleness` get 503, and health is green on both sides. `accept_loss` on both changes nothing.
- **Cause.** The leader discards the epoch in a restricted follower's messages (`MetadataNode.parseFailoverRequest`), so it never moves above it. The follower never enters a lower epoch (`LeaderDiscovery.observeMessage`),
  and `CatalogPoll.isAnswerable` needs equal epochs. [residual-36](residual-36-restored-cluster-waits-to-join.md) handles this only for a cluster that is still joining.
- **Fix.** The follower notes a response of its leader from a lower epoch, and the health check `following` reports it. `accept_loss` on the follower then removes its followed indices and joins again, as a cluster without indices may.
- **Rejected.** Keeping the copies. Their logs have branches of the higher epoch, and cannot continue in a lower one.
- **Same mistake.** If the restored leader's epoch is the higher one, it has no record of the forgotten epochs. The consent of [core-3](core-3-restricted-follower-stays-stale-after-repair.md) covers every earlier branch.
- **Test.** `system-tests/cases/security/core_4_restricted_follower_ignores_restored_leader.py`
