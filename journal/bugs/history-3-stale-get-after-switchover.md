# history-3: after a switchover, a node of the new leader answers a default get with an overwritten version

Status: fixed

- **Found by** a model tester of replication and failover.
- **How it showed.** One node had a 1.2 s round trip to its Raft leader. After `promote` had returned and an update had got 200, a get on
  that node returned the previous version.
- **Cause.** The node still took its cluster for a follower, where any copy answers a get.
- **Fix.** A promoted cluster acknowledges writes only once every node with a catalog lease knows the epoch
  (`CatalogLeases.getAnnouncedEpoch`), also after an automatic failover. On a leader, a default get reads the confirmed primary even of an
  index whose role has yet to change.
- **Same mistake.** The same node answered 404 for a new index without a barrier; it now knows that it leads.
- **Rejected.** Confirming the catalog before each get on a follower would cost every such get a heartbeat.
- **Cost.** Writes resume up to one heartbeat (0.1 s) later, or up to 4 s if a node of the new leader has just failed.
- **Tests.** `CatalogLeasesTest.promotedClusterTakesNoWriteUntilEveryHolderKnowsItsEpoch`.
