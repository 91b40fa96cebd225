# catalog-12: an auto-follow pattern on the leader erases its tombstones and origins

Status: fixed

- **Found by** a model tester of the catalog across regions, at 034bf420.
- **How it showed.** While east was cut off, home deleted an index and a template and extended a policy. `PUT /_ccr/auto_follow/east` on home got 200.
  After the partition healed, all three changes were undone.
- **Cause.** `Following.startFollowing` made any leader of epoch 1 join, which removes every change record and mark. It then came back to its own lineage
  as the leader, where the follower's older values won the merge.
- **Fix.** A leader refuses the pattern with 400 unless `Leadership.mayJoin` holds and the remote cluster is not its follower. That also ends the patterns
  that a promoted leader stored without effect.
- **Same mistake.** A leader without indices joined its own follower if a new group listed that one first. It now keeps leading. Credentials use the same
  records, and are protected with them.
- **Cost.** A setup script that is run again on a promoted follower gets 400. At feature level 1, a cluster with indices cannot start to follow.
- **Test.** `MembershipWithoutGroupTest.leaderWithAFollowerRefusesToFollow` and `emptyLeaderKeepsItsLineageInAGroupThatListsItsFollowerFirst`.
