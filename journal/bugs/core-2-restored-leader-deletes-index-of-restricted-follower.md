# core-2: a restored leader makes a restricted follower delete the only copy of an index

Status: open

- **Found by** a model tester of the core, on real processes. Kind: lost data.
- **Promise.** A follower with a restricted certificate keeps the writes that its leader lost readable, and names their indices, until its own `accept_loss`.
- **Trigger.** The leader is restored from volume snapshots by the runbook, and the follower polls it before `mark_restored` has taken effect. A call as soon as HTTP answers is too late.
- **How it shows.** The follower deletes every index and backing index that was created after the backup. For a stream that rolls over hourly, that is nearly all that the leader lost.
  No snapshot is kept, and health is green. Nobody has accepted a loss.
- **Cause.** The restored leader is still in the follower's epoch. `CatalogPoll.revealsTail` makes it refuse a reader whose marks it does not cover, but exempts a limited scope, so it answers with a snapshot.
  `CatalogMirror.wasKnownToLeader` takes an unlisted index whose `listed_epoch` is the leader's for deleted. Its guard `isForgotten` applies only to incarnation 0, because it relies on that refusal.
- **Suggested fix** (not tested). Let the follower check for itself: keep an index whose origin the leader's marks do not cover, in any incarnation. Better, apply no catalog of the same epoch whose marks do not cover its own, and report that in health.
- **Same mistake** (read). That snapshot also reverts the follower's mappings and settings, and brings deleted indices back. Stale controllers after `_trust_local_log` answer in the same way.
- **Test.** `system-tests/cases/security/core_2_restored_leader_deletes_index_of_restricted_follower.py`
