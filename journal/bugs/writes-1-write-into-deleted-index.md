# writes-1: a write that starts after an acknowledged DELETE goes into the deleted index and is lost

Status: fixed

- **Found by** a model tester of the write path.
- **How it showed.** With a 20 ms round trip between two nodes, 7 or 8 of 8 writes that followed the DELETE got 201, and a get then answered
  404. An isolated sole voter still answered 201 five seconds after the deletion.
- **Cause.** `MetadataNode.submit` waited only for the requesting node. Outside a group, a node acted on its catalog for any time.
- **Fix.** A lease for every node (`CatalogLeases`, `NodeLeaseTracker`). A heartbeat's answer grants 4 s from the last confirmation of Raft
  leadership, and counts once the node has applied that answer's version. A user's change, or its refusal, is answered once each process has
  reported the version or its earlier leases have ended. `CatalogGate` holds HTTP requests until the node has the lease, a forwarded write
  waits in `LeaderForwarder`, and a primary checks the lease before validation and after the commit. A Raft leader of an earlier release
  announces no leases, and nodes then require none.
- **Same mistake.** writes-2, writes-3, writes-5, writes-15, clients-16 and history-4 have the same cause. `DELETE /_data_stream` and
  default gets are covered. Deletions and alias changes resolved their targets in a lagging catalog, which lacks what writes and policies
  have created; the gate now runs a Raft barrier before every administrative change.
- **Rejected.** Waiting without a lease fixes only the race, and a lease without waiting only the partition. A new Raft leader could wait
  only for the nodes in its state, but a removed or restarted node's old process may hold a lease too, so it waits 4 s for all. Automatic
  creations and dynamic mappings do not wait, because one dead node would then delay writes. A write whose index is deleted while it runs
  still gets 404, which equals a write just before the deletion.
- **Cost.** A cluster without a majority of controllers takes no reads or writes after 4 s; before, one outside a group kept both. A change
  takes up to 4 s longer after a node has failed or the Raft leader has changed, and always one more Raft entry. Heartbeats grow by about 25
  bytes.
- **Tests.** `CatalogLeaseTest.laggingNodeHasEveryAcknowledgedChange` on real processes, `CatalogLeasesTest`, `CatalogGateTest`, and the
  invariant `LEASED_CATALOG_IS_CURRENT` with `CatalogLeaseMutationTest`.
