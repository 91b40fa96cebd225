# core-2: a restored leader makes a restricted follower delete the only copy of an index

Status: fixed

- **Found by** a model tester of the core, on real processes. Kind: lost data.
- **Promise.** A follower with a restricted certificate keeps the writes that its leader lost readable, and names their indices, until its own `accept_loss`.
- **Trigger.** The leader is restored from volume snapshots by the runbook, and the follower polls it before `mark_restored` has taken effect. A call as soon as HTTP answers is too late.
- **How it shows.** The follower deletes every index and backing index that was created after the backup. For a stream that rolls over hourly, that is nearly all that the leader lost.
  No snapshot is kept, and health is green. Nobody has accepted a loss.
- **Cause.** The restored leader is still in the follower's epoch. `CatalogPoll.revealsTail` makes it refuse a reader whose marks it does not cover, but exempts a limited scope, so it answers with a snapshot.
  `CatalogMirror.wasKnownToLeader` takes an unlisted index whose `listed_epoch` is the leader's for deleted. Its guard `isForgotten` applies only to incarnation 0, because it relies on that refusal.
- **Fix.** A restricted follower whose leader's marks have fallen keeps every index whose origin they do not cover, and marks it as unlisted. Health names it, and only the follower's `accept_loss` removes it.
- **Rejected.** Applying no catalog of such a leader. Without `mark_restored` the follower would stop for good, also for the indices that lost nothing.
- **Left as it is.** The follower takes the restored leader's mappings and settings, and indices whose deletion the leader has forgotten. Each shard keeps its own logged mapping and documents.
- **Test.** `system-tests/cases/security/core_2_restored_leader_deletes_index_of_restricted_follower.py`
