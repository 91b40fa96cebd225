# catalogcheck-8: a follower's local index takes no writes after another follower's promotion

Status: fixed

- **Found by** a model tester of local indices. 034bf420 has the bug too.
- **Kind.** Hang. Trigger: a failover between two other clusters, without a group.
- **Promise.** Without a group, a follower's own indices stay local and writable.
- **How it shows.** West has a local index. Home is killed and east is promoted. A write to west's index then gets 503 "had no primary with a
  majority of its copies" at its timeout, also at one of 60 s. A restart of west's node ends it.
- **Cause.** `RoleChanges.needsChange` skips a local index of a cluster that remains a follower, so its shards start no term.
  `PrimaryWrites` keeps the epoch in which its term began.
- **Fix.** `Following.startLocalTerms` starts a term in every local shard when a follower enters an epoch.
- **Same mistake.** That covers switchovers, unfollowed indices and local streams. A join that raises the epoch calls it too.
- **Cost.** One election in each local shard for each failover.
- **Test.** `LocalIndexTest.localIndexGetsANewTermWhenAnotherClusterIsPromoted` and `LeaderDiscoveryTest.localIndexGetsANewTermWhenItsClusterJoinsALaterEpoch`.
