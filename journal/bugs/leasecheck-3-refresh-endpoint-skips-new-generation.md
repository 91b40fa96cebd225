# leasecheck-3: after `_refresh`, a lagging node searches a stream without its new generation

Status: open

- **Found by** a model tester of the catalog lease.
- **Kind.** Wrong answer. Trigger: a rollover by policy or an automatic creation, and a node with a slow link to the Raft leader.
- **Promise.** As in OpenSearch, a search that follows a successful `_refresh` sees the writes that were acknowledged before it. The manual
  states this only for the `refresh` parameter of a write.
- **How it shows.** A policy rolls a stream over, and an event is written to the new generation. `POST /stream/_refresh` reports 6 of 6 copies
  successful. A count through a node with a 1.4 s round trip to the Raft leader then lacks the event. Sent through that node, `_refresh`
  reports 3 of 3 copies and omits the new generation. A wildcard misses an automatically created index in the same way.
- **Cause.** `CopyEndpoints.refreshCopies` does not use `WriteRefresher`, so it runs no barrier for new shards, and it resolves its targets in
  the catalog of the receiving node. The fix of history-1 covers only the `refresh` parameter.
- **Suggested fix, untested.** Call `MetadataService.synchronizeState` before the targets are resolved.
- **Same mistake.** By reading: `_refresh` also passes no marks, so it accepts a copy with a forked log (merge-4).
- **Script.** `system-tests/cases/replication/leasecheck_3_refresh_endpoint_skips_new_generation.py`
