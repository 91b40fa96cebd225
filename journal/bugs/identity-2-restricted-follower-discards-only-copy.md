# identity-2: `accept_loss` on the leader makes a restricted follower discard the only copy of acknowledged writes

Status: fixed

- **Found by** a model's review of the caveats in the manual, and shown on real processes. Kind: lost data. The fix of [audit-6](audit-6-restricted-follower-stays-stale.md) introduced it.
- **Trigger.** The leader's region is lost for good, a follower with a restricted certificate holds writes that the successor lacks, and the successor gets `accept_loss`.
- **How it showed.** The follower rebuilt its copies without those writes, and removed the indices that the successor never had.
- **Cause.** The call gives up what a dark region holds. `AbandonedTails` also took it as consent for a running cluster, whose data the leader's operator cannot see.
- **Fix.** The follower keeps its tails, readable, until it gets `accept_loss` itself. That call is accepted only after the leader's, and covers only the epochs that the leader has given up by then.
  Meanwhile a copy with a tail reports `stale`, which makes health yellow, and the health check `following` names the indices that the leader lacks. The other shards follow as usual.
- **Cost.** A shard with a tail does not follow until that second call.
- **Rejected.** Letting the leader merge the tail: a restricted certificate would then be able to write. Moving the tail to a local index: the shard's files belong to a UUID that the
  leader still lists, and the documents would have to pass a mapping and a name that the follower's patterns may cover.
- **Test.** `AbandonedTailsTest`, and `system-tests/cases/security/identity_2_restricted_follower_discards_only_copy.py`
