# recheck-4: an upgraded node that is isolated before the last upgrade acknowledges writes into a deleted index

Status: open

- **Found by** a model tester of the catalog lease.
- **Kind.** Lost data and wrong answers. Trigger: a partition of one node during a rolling upgrade from 034bf420.
- **Promise.** The catalog lease holds for each upgraded node while the controllers' leader is upgraded.
- **How it shows.** Two nodes are upgraded, and one of them is isolated. The Raft leader is upgraded last, and the level rises to 3. A user deletes an
  index whose only copy is on the isolated node, and creates it again. That node still answers reads from the deleted index, and gives 201
  to a write that is then lost. By reading, it also accepts a revoked key. This lasts for the whole partition.
- **Cause.** The last answer that the node got came from an old Raft leader, so `NodeLeaseTracker.requiresCatalogLease` stays false. The new
  leader waits only for the leases that it has granted.
- **Suggested fix, untested.** Let an old leader's answer count as a lease of `CatalogLeases.DURATION_NANOS` from the heartbeat's send time.
  The next leader already waits that long for inherited leases.
- **Script.** `system-tests/cases/operator/recheck_4_isolated_node_needs_no_catalog_lease.py`
