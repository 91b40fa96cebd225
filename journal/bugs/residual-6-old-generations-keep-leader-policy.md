# residual-6: local generations that an earlier release gave the leader's shorter policy are still deleted by it

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** Under 034bf420, a follower's local stream rolled over while the leader had a shorter policy of the same name. The follower
  is upgraded before those generations expire.
- **Cause.** Such a generation cannot be told from one that a user meant to have the leader's policy, so nothing restores its retention.
- **Remains from** [journal-2](journal-2-leader-policy-expires-local-stream.md).
