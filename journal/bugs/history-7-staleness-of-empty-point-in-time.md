# history-7: a point in time that matched no index reports the staleness of the current catalog

Status: fixed

- **Found by** a model tester of replication and failover.
- **Kind.** Wrong answer. Trigger: plain use.
- **Promise.** `staleness_ms` bounds the age of the writes that an answer lacks, over the catalog and every target shard.
- **How it shows.** A point in time is opened on `orders-*`, which matches nothing, and then a document is written to `orders-1`. Five
  seconds later its page has no hit and `staleness_ms` 51.
- **Cause.** `PinRead` keeps the catalog's staleness only in the pinned shards. Without one, `ReadCoordinator.runAttempt` reports the
  freshness of the node's current catalog.
- **Fix.** A page without shards reports an unbounded staleness. The time of opening in the id would need a clock that all nodes share.
- **Same mistake.** The pages of a scroll over no shards are covered too.
- **Test.** `PinnedPagingTest.pointInTimeWithoutShardsClaimsNoFreshness`
- **Cost.** Such a page has no staleness bound, even if no matching index was created.
