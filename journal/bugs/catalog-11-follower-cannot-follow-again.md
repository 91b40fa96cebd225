# catalog-11: after any switchover, a cluster that stopped following never follows again

Status: fixed

- **Found by** a model tester of the catalog across regions, at 034bf420.
- **How it showed.** Leadership moved to east and back. East stopped following, and then got the pattern again (200). It kept leading itself, and counted
  0 of 10 documents as fresh and complete.
- **Cause.** A detached cluster keeps its epoch, and `Following.startFollowing` joined only in epoch 1.
- **Fix.** `Leadership.mayJoin` decides by whether another cluster shares the lineage. journal-27 has the rule for a joiner whose epoch is higher.
- **Same mistake.** `Leadership.setGroup` and `LeaderDiscovery.isRebuiltGroupMember` use the same rule now. Past epoch 1, having no index is not enough
  to join, because the survivor of a forced promotion would give up its lineage when the group is put again.
- **Cost.** None.
- **Test.** `MembershipWithoutGroupTest.clusterThatLeftAfterAFailoverFollowsAgain`.
