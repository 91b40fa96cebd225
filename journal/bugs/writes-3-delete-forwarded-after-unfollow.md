# writes-3: a delete after an acknowledged unfollow is forwarded, and deletes the leader's document

Status: fixed

- **Found by** a model tester of the write path.
- **How it showed.** With a 20 ms round trip to the node that took the deletes, the leader lost 6 of 6 documents.
- **Cause.** As writes-1. The node still saw a followed index.
- **Fix.** The catalog lease; writes-1 has the design and its cost. The lease concerns the node's own cluster, so a follower that is cut off
  from its leader keeps it.
- **Same mistake.** `cluster.follower_writes: reject` waits in the same way.
- **Tests.** `CatalogLeasesTest.changeWaitsUntilEveryHolderHasAppliedIt`, `CatalogGateTest.writeWaitsForTheLeaseUntilItsTimeout`.
