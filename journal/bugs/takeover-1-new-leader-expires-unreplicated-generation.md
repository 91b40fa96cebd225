# takeover-1: after a change of leader, retention deletes a generation whose writes an absent member lacks

Status: fixed

- **Found by** a model tester of region takeovers, and by a second one as lead-1. Kind: lost data, wrong answer.
- **Promise.** A generation "whose writes an unreachable or paused successor may lack" is kept (lifecycle.md).
- **How it shows.** A member is cut off with 10 of a generation's 110 events. After a switchover the generation is deleted at its `min_age`. The leader dies, and the
  member is elected and extends the policy. It then serves 10 events as a complete read. One failover is enough for the early deletion.
- **Cause.** `UnreplicatedGenerations` looked only at retention leases. A member gets one by subscribing, so a new leader has none for a member that is absent,
  and such a member counted as holding everything. The same held for a stream that was created while a member was absent, and for the copies of an expired generation.
- **Fix.** A missing lease counts as one that began at the promotion, or at the creation of the index if that is later. [promotion-leases](../promotion-leases.md) has the rule, the options and the cost.
- **Test.** `PromotionLeasesTest`, `UnreplicatedGenerationsTest`. One row of the latter expected the deletion for a disconnected successor without a lease, which is this bug.
  `RetentionGuardTest` now reports that a generation is empty, where it relied on the missing lease.
- **Scripts.** `system-tests/cases/catalog/takeover_1_*.py`
