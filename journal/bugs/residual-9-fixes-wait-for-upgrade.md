# residual-9: several fixes of lost writes and wrong answers take effect only once every node is upgraded

Status: open

**This is a limit of the design.** Old nodes run old code, which no later release can change.

Since 0.4.0, only nodes of 0.3.0 can run beside upgraded ones. The cases below are from the upgrade to 0.3.0.

- **Kind.** Lost data and wrong answers. Found by a model's reading of the fixed bugs, and then shown on real processes for one of them.
- **Conditions.** The feature level is below 3, or a controller of an earlier release leads Raft.
- **Cause.** Old nodes would misread the new messages and formats. Feature level 3 enables a follower's own branch
  ([catalog-2](catalog-2-unfollow-then-failover.md)), the waits for a tail ([merge-8](merge-8-two-conditional-writes.md),
  [merge-6](merge-6-delete-in-unknown-index.md), [history-5](history-5-create-after-deleted-event-lost.md)), tombstones of expiries
  ([catalogcheck-6](catalogcheck-6-expired-index-returns-without-policy.md)), a point in time's pinned mappings
  ([search-5](search-5-mapping-change-between-pages.md)), page numbers in scroll ids ([search-7](search-7-scroll-retry-skips-page.md)) and
  aliases in queries on `_index` ([clients-9](clients-9-index-field-ignores-alias.md)). An old Raft leader grants no catalog leases
  ([writes-1](writes-1-write-into-deleted-index.md)). It also ignores the new catalog fields, so recheck-1 and the other bugs that they fix stay possible
  until every controller of every cluster is upgraded.
- **Seen once.** Beside regions of 034bf420, 193 of 2,934 reads still showed the deleted event of trace-8.
- **Why no fix is possible.** An old node or controller runs released code. An upgraded node can only refuse what an old one would get wrong, as in
  [residual-7](residual-7-old-controller-applies-ambiguous-policy.md). Here that means refusing scrolls, writes and failovers, which a rolling upgrade must serve.
- **Second reading.** A model agrees where an old node takes part. A fix that involves only upgraded nodes could be enabled earlier, so the argument shows that some of these bugs must remain, not each.
- **Script.** `system-tests/cases/operator/residual_9_fixes_wait_for_upgrade.py` shows [input-6](input-6-compressed-bulk-loses-trailing-events.md) on a node of 0.3.0.
