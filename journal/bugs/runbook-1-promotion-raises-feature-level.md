# runbook-1: a follower that is promoted during an upgrade raises the feature level and then refuses the former leader

Status: fixed

- **Kind.** Lost update and two leaders, after one region failover. Found by a model tester of the operator's tools.
- **Promises.** The level rises only once every node of every cluster supports it. A returning leader hands over its tail and follows.
- **How it shows.** Without a group, east is upgraded and home still runs 034bf420. Home goes dark and east is promoted. A second later east raises the
  level to 3. When home returns, east refuses its connections, so home never learns of the new epoch. Both are green, report `writable` and acknowledge
  writes until home is upgraded. The merge then orders all of home's writes first, so a later acknowledged version loses to an earlier one from east.
  With three nodes, home's rolling upgrade also turned red until its last node was upgraded, so the manual's wait for green did not end.
- **Cause.** `Upgrades.listBlockers` knows another cluster only from the group, its retention leases or a recent catalog request. A dark former leader has none of these.
- **Fix.** The level also waits for each member, and for the leader of each unproven epoch, until it announces the level or `accept_loss` is sent.
  That includes another follower of the former leader. Level 1 records neither members nor epochs, so the rule applies from level 2 on.
- **Cost.** A member that is gone for good holds the level back until `accept_loss`.
- **Test.** `UpgradesTest`
- **034bf420.** Not run, since that needs an upgrade from e5a97df.
- **Script.** `system-tests/cases/operator/runbook_1_promotion_raises_feature_level.py`. It starts from 0.3.0, since the rule applies to every rise of the level.
