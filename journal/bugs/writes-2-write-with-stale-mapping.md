# writes-2: documents written after an acknowledged PUT _mapping are not indexed with the new field

Status: fixed

- **Found by** a model tester of the write path.
- **How it showed.** With `dynamic: false`, term queries missed 12 of 600 documents on default links, and 36 of 120 with a 20 ms round trip
  to one node.
- **Cause.** As writes-1. The primary encoded the record with the mapping in its own node's state.
- **Fix.** The catalog lease; writes-1 has the design and its cost. The primary reads its state after it has checked the lease.
- **Same mistake.** `dynamic: strict`, a raised field limit and `_rollover` wait in the same way. Documents that were already stored without
  the field are not indexed again; they must be written again.
- **Rejected.** Sending the coordinator's mapping version is not enough, because the coordinator can lag too.
- **Tests.** `CatalogLeaseTest.laggingNodeHasEveryAcknowledgedChange`, `CatalogLeasesTest`.
