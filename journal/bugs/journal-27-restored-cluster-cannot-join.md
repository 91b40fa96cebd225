# journal-27: a region that is restored to before it joined, and gets `mark_restored`, cannot join again

Status: fixed

- **Found by** a model tester of restores, at 034bf420.
- **How it showed.** West was restored to before its join and got `mark_restored`. The setup answered 200, but west led an epoch 2 of its own without a
  lease, followed nothing and handed nothing over.
- **Cause.** `mark_restored` begins an epoch, and a cluster joined only in epoch 1 (catalog-11).
- **Fix.** It joins by `Leadership.mayJoin`, and drops the votes of its own lineage. While its epoch is above the leader's it stays joining. The leader
  treats that epoch like a vote for a candidate that never took over, and begins a higher one.
- **Rejected.** Lowering the joiner's epoch. Without a group its indices stay local, their later writes would order before their earlier ones, its tokens
  would get 503, and `RoleChanges` would pass over those indices at a promotion.
- **Same mistake.** Any standalone cluster that was ever restored, and a first member in `LeaderDiscovery.isRebuiltGroupMember`.
- **Cost.** Such a join takes about 6 s longer, rolls the leader's streams over, and makes reads `incomplete` until the members have reported. A leader of
  034bf420, or one that the joiner reaches with a restricted certificate, begins no epoch, and the join waits.
- **Test.** `MembershipWithoutGroupTest.restoredClusterJoinsWithoutLoweringItsEpoch` and `restoredClusterJoinsTheFirstMemberOfItsGroup`.
