# recheck-4: an upgraded node that is isolated before the last upgrade acknowledges writes into a deleted index

Status: fixed

- **Found by** a model tester of the catalog lease.
- **Kind.** Lost data and wrong answers. Trigger: a partition of one node during a rolling upgrade from 034bf420.
- **Promise.** The catalog lease holds for each upgraded node while the controllers' leader is upgraded.
- **How it shows.** Two nodes are upgraded, and one of them is isolated. The Raft leader is upgraded last, and the level rises to 3. A user deletes an
  index whose only copy is on the isolated node, and creates it again. That node still answers reads from the deleted index, and gives 201
  to a write that is then lost. By reading, it also accepts a revoked key. This lasts for the whole partition.
- **Cause.** The last answer that the node got came from an old Raft leader, so `NodeLeaseTracker.requiresCatalogLease` stays false. The new
  leader waits only for the leases that it has granted.
- **Fix.** An old leader's answer counts as a lease that dates from 1 s before the heartbeat, once the node has applied that leader's version. The next leader
  waits that long for inherited leases. The second covers a deposed old leader, which answers until Ratis makes it step down.
- **Same mistake.** The announcement of an epoch is still waived under an old leader, but a write needs the lease as well.
- **Cost.** An upgraded node stops serving after 3 s without a Raft leader of the old release, as it does after 4 s otherwise.
- **Test.** `CatalogLeasesTest.answerOfARaftLeaderThatGrantsNoLeaseCountsAsOneThatExpires` replaces a test that expected the lease to last without limit.
- **Script.** recheck_4_isolated_node_needs_no_catalog_lease.py (deleted)

Since 0.4.0, a node refuses every peer below feature level 3, so this cannot occur, and the fix and its tests are [deleted](../upgrades.md#deleting-the-levels-below-3). `UpgradeWithStop` tests the refusal.
