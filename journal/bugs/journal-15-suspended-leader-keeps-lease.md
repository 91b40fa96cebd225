# journal-15: a suspended leader keeps its lease, so two leaders acknowledge

Status: fixed

- **Found by** a model tester, from this journal's list of open failover faults.
- **How it showed.** Home resumed with its monotonic clock where it had stopped, after east's election. It answered 201 to a create that
  east had acknowledged, and a `max_staleness=2s` count lacked east's write.
- **Cause.** Leases and freshness used `System.nanoTime` alone.
- **Fix.** `SuspensionDetector` compares the wall clock with the monotonic one at every check of a lease. After a gain of over 50 ms, the
  node discards its leases and its catalog's freshness, no copy claims or passes on an earlier freshness, and a Raft leader discards its
  grants, votes and confirmations (leasecheck-2).
- **Same mistake.** The read lease without a group is among those grants. `staleness_ms` and `lag_millis` have no bound until a new mark
  arrives. If every clock stops, only a round trip per request could tell, so that limit stays.
- **Rejected.** Adding the gain to a common clock would turn a wrong wall clock into running time. `CLOCK_BOOTTIME` exists only on Linux,
  and misses virtual machines whose wall clock is corrected afterwards.
- **Cost.** A wall clock that is set forward costs one renewal, in which requests wait. Each check reads the wall clock.
- **Tests.** `SuspensionDetectorTest`, `CatalogLeasesTest.suspensionVoidsLeasesAndFreshnessFromBeforeIt`.
