# core-5: a restricted follower waits for its lost leader while another cluster leads below its epoch

Status: fixed

- **Found by** a model tester of the core, on real processes with the fix of [core-4](core-4-restricted-follower-ignores-restored-leader.md). Kind: outage without an end, with green health.
- **Promises.** A follower with a restricted certificate follows a restored leader after its own `accept_loss`. Health lists each problem.
- **Trigger.** The leader's region is lost for good, and another region is restored from a backup that predates the follower's epoch.
- **How it shows.** The follower keeps the lost cluster as its leader and mirrors nothing. Health is green, and `accept_loss` on it gets 503.
- **Cause.** `LeaderDiscovery.joinLineage` noted a lower epoch only for a response from the follower's recorded leader. `FailoverEndpoints.acceptLoss` otherwise waits for that leader to confirm the catalog.
- **Fix.** The follower also records another cluster of its lineage that leads a lower epoch, if that cluster has a new UUID and an incarnation from after the follower's catalog. A former leader that is merely cut off has neither. Health names it, and `accept_loss` joins it. A response of its own leader clears the record.
- **Failed attempt.** Testing whether the lower epoch is on the follower's record. The first response puts it there.
- **Same mistake.** None found.
- **Test.** `system-tests/cases/security/core_5_restricted_follower_waits_for_lost_leader.py`
