# takeover-4: a failover ends a paused follower's retention lease

Status: fixed

- **Found by** a model tester of region takeovers. Kind: broken promise.
- **Promise.** History is kept for a follower that has stopped fetching, "also in the generations that its streams add meanwhile" (configuration.md).
- **How it shows.** A follower pauses a stream, and another region takes over. The follower resumes within 30 s, but must copy the later generations from the leader's store, and stays stale while that is down.
  A returning former leader, and a member that was cut off during a switchover, had to do the same.
- **Cause.** That of [takeover-1](takeover-1-new-leader-expires-unreplicated-generation.md). `FeedAdmission` excuses a missing lease only for an index of an earlier epoch, and a compaction did not wait at all.
- **Fix.** The first merge of a member's catalog after a promotion gives it leases. Until then, compactions wait for it. See [promotion-leases](../promotion-leases.md).
- **Test.** `PromotionLeasesTest`.
- **Script.** `system-tests/cases/catalog/takeover_4_paused_follower_loses_lease_in_failover.py`
