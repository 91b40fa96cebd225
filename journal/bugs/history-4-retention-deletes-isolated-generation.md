# history-4: retention deletes a generation whose isolated voter still acknowledges events

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Lost data. Trigger: a partition that outlasts the policy's `min_age`.
- **Promise.** An acknowledged write survives any failover in the leader cluster, and retention counts from the generation's last
  possible write.
- **How it shows.** In a cluster without a group, the only voter of a write index is isolated. The stream rolls over, and retention
  deletes the generation 10 s later. Ten events that the isolated node then acknowledged with 201 were gone after the partition healed.
- **Cause.** As writes-15: outside a group, `NodeLeaseTracker.getWriteLeaseRemainingNanos` is unlimited, so a node that never hears of
  the rollover keeps acknowledging. `Retention.computeDeadline` counts from the rollover and does not ask whether the generation's
  shards have stopped.
- **Suggested fix, untested.** A lease for every node, as for writes-15. Retention must also wait until that lease has expired, or
  `min_age` below the lease still loses events.
- **Same mistake.** By reading: two isolated voters of three; and in a group, a `min_age` below the 15 s write lease.
- **Script.** `system-tests/cases/replication/history_4_retention_deletes_isolated_generation.py`
