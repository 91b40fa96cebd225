# leasecheck-3: after `_refresh`, a lagging node searches a stream without its new generation

Status: fixed

- **Found by** a model tester of the catalog lease.
- **How it showed.** After a rollover by policy, `_refresh` reported 6 of 6 copies, and a count through a node with a 1.4 s round trip to
  the Raft leader lacked the new event.
- **Cause.** `_refresh` ran no barrier, and resolved its targets in the catalog of the receiving node.
- **Fix.** `CatalogGate` runs the barrier before `_refresh`, as before a change.
- **Same mistake.** `_refresh` passes no marks. It has no token, and waits for what this cluster has committed; on a follower, that never
  included the leader's latest writes.
- **Cost.** One Raft entry per request.
- **Tests.** `CatalogGateTest.changeOrRefreshResolvesItsTargetsInASynchronizedCatalog`.
