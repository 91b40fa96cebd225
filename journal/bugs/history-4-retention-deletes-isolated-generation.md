# history-4: retention deletes a generation whose isolated voter still acknowledges events

Status: fixed

- **Found by** a model tester of replication and failover.
- **How it showed.** The only voter of a write index was isolated, the stream rolled over, and retention deleted the generation 10 s later.
  Ten events that the node then acknowledged were lost.
- **Cause.** As writes-15: the node never heard of the rollover, and needed no lease.
- **Fix.** The catalog lease; writes-1 has the design and its cost. A generation takes its last event at most 4 s after its rollover, in a
  group too.
- **Rejected.** Adding the lease to every deadline. `min_age` is documented to count from the rollover, so such an event is kept for up to 4
  s less. With a `min_age` below 4 s it can be deleted at once, as the policy would do within those seconds anyway.
- **Tests.** `CatalogLeasesTest.isolatedNodeLosesItsLeaseBeforeAChangeIsAcknowledged`.
