# residual-6: local generations that an earlier release gave the leader's shorter policy are still deleted by it

Status: fixed

- **Kind.** Lost data. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** Under 034bf420, a follower's local stream rolled over while the leader had a shorter policy of the same name. The follower
  is upgraded before those generations expire.
- **Cause.** Such a generation cannot be told from one that a user meant to have the leader's policy, so nothing restores its retention.
- **Remains from** [journal-2](journal-2-leader-policy-expires-local-stream.md).
- **Fix.** The copy `NAME-local-NUMBER` that 034bf420 made shows the intended retention. Below feature level 3, an upgraded controller
  runs `LocalPolicyRepair` before its first deletion. It moves the local indices, templates and streams that name the leader's shorter
  policy to a copy of the longer one.
- **Same mistake.** The repair also covers a follower that has been promoted since. If no local index used the policy at the join,
  034bf420 kept no copy, and no stored data was ever under the longer policy.
- **Cost.** A local index that was meant to have the leader's policy is kept longer, until a user names that policy after the upgrade.
- **Test.** `RetentionGuardTest.upgradeRestoresThePolicyOfLocalGenerations`.
