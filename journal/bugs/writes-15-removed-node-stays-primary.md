# writes-15: an isolated node stays primary after _remove and _repair

Status: fixed

- **Found by** a model tester of the write path.
- **How it showed.** 5 s after the repair, the removed node answered a default get with an old version, and a write with 201. The write was
  lost.
- **Cause.** `ShardRepairs` assumed that a removed node holds no lease, but outside a group a node needed none.
- **Fix.** The catalog lease; writes-1 has the design and its cost. `_remove` is acknowledged after that lease has ended, and
  `CatalogLeases.checkCommand` holds back a repair that overlaps a removal or a change of the Raft leader.
- **Same mistake.** Two isolated voters of three, and nodes of a group, need the same lease.
- **Tests.** `CatalogLeasesTest.repairWaitsUntilTheLeaseOfARemovedNodeHasExpired` and
  `isolatedNodeLosesItsLeaseBeforeAChangeIsAcknowledged`.
