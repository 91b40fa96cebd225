# history-7: a point in time that matched no index reports the staleness of the current catalog

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Wrong answer. Trigger: plain use.
- **Promise.** `staleness_ms` bounds the age of the writes that an answer lacks, over the catalog and every target shard.
- **How it shows.** A point in time is opened on `orders-*`, which matches nothing, and then a document is written to `orders-1`. Five
  seconds later its page has no hit and `staleness_ms` 51.
- **Cause.** `PinRead` keeps the catalog's staleness only in the pinned shards. Without one, `ReadCoordinator.runAttempt` reports the
  freshness of the node's current catalog.
- **Suggested fix, untested.** Report an unbounded staleness for a page of a point in time without shards, or keep the time of opening
  in its id.
- **Same mistake.** By reading: later pages of a scroll over no shards. With shards, the time between the coordinator's plan and a
  node's pin is not added to the catalog's staleness.
- **Script.** `system-tests/cases/replication/history_7_staleness_of_point_in_time.py`
