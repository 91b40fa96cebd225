# recheck-2: the expiry of an unfollowed copy on a promoted follower deletes the former leader's copy

Status: fixed

- **Found by** a model tester of the fixes for local indices. It is a regression: 034bf420 passes the script.
- **Kind.** Lost data. Trigger: `unfollow`, a failover without a group, and retention on the new leader before the former one returns.
- **Promise.** No promotion, mirroring or merge shortens the life of data unless a user asked for that for this data.
- **How it shows.** `orders` has a policy of 365 d. East unfollows it and gives its copy a local policy of 20 s, and home keeps writing. East is
  promoted, a user puts that local policy again to resume it, and east's copy expires. When home returns, its `orders` is deleted in both regions.
- **Cause.** `CatalogChanges.recordExpiry` leaves a tombstone for the UUID, which both copies share. `ChangeMerger` honors `is_expiry`, but
  `PendingDeletions.findTombstone` does not. So `IndexAdoption.selectForAdoption` declines home's copy, and `CatalogMirror.wasKnownToLeader` removes it.
- **Script.** `system-tests/cases/catalog/recheck_2_expired_unfollowed_copy_drops_leader_index.py`
- **Fix.** The tombstone of an expiry has the `min_epoch` of [recheck-1](recheck-1-local-deletion-drops-leader-index.md). An unfollowed copy enters the
  catalog at the promotion, so its tombstone spares the former leader's copy, which is adopted.
- **Test.** `LocalIndexTest.expiryOfAnUnfollowedCopySparesTheFormerLeadersCopy`.
- **Cost.** The former leader's copy returns, with the documents that it shared with the expired one.
