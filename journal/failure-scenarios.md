# Which test covers which known failure

Seventeen failures that users reported against Elasticsearch and OpenSearch were collected before the design. A review of
the tests against that list found one scenario missing (2) and six with a shorter or smaller fault than reported (3, 4, 7,
9, 15, 17). Real processes would need minutes for those, so they became scripts for the simulator, which runs fifteen in
5 s with every invariant checked, or unit tests. None of the additions found a defect.

| | Failure | Tests |
|---|---|---|
| 1 | A follower stream without a write index | `ConcurrentRolloverTest` |
| 2 | Stream order derived from names or clocks | `CatalogFollowingTest.streamOrderDependsOnNeitherNamesNorClocks`. No API names a backing index, so it renames them in the catalog |
| 3 | A followed index that never pulls | `ScriptedFaultTest`: 60 s without controllers during a bootstrap. `FollowingFailureTest` |
| 4 | Follows flood the control plane | `CatalogFollowingTest`: 400 rollovers among 400 and 10,000 indices. It counts bytes, not write latency |
| 5 | A promoted stream cannot roll over | `RunbookTest`, `LifecycleTest` |
| 6 | A bootstrap under load loses documents | `SearchReplicaTest`: 60 bootstraps. `FollowingFailureTest`: expired leases |
| 7 | Stopping under load breaks recovery | `ScriptedFaultTest`: a slow link fails mid-batch, then a promotion |
| 8 | One operation with two terms on a follower | `FollowingFailureTest`: killed primaries. `RegionFailoverTest`: conditional writes after promotions |
| 9 | A slow leader restart ends following | `ScriptedFaultTest`: five minutes, the seed last. `FollowingFailureTest` |
| 10 | No lag shown while documents are missing | `FollowingFailureTest`: silent partition, idle follower |
| 11 | An idle follower loses its lease | `FollowingFailureTest`: idle follower |
| 12 | A leader restored from a snapshot | The system test `CatalogFollowingTest` |
| 13 | A deposed primary's cleanup deletes live files | `StoreFailureTest`, `ObjectCommitStoreTest` |
| 14 | Cleanup outruns a download | `StoreFailureTest`, `ObjectCommitStoreTest`: 50 uploads |
| 15 | Recovery falls back to the primary | `ScriptedFaultTest`: 20 replicas per shard just after an election. `SearchReplicaTest` |
| 16 | A promoted replica loses writes or stalls | `NodeFailureTest`: killed primaries under searches. Copies index for themselves, so no segment copy can lag |
| 17 | Two quick failovers lose writes | `ScriptedFaultTest`, `ZoneFailureTest`: five voters |
