# merge-8: two conditional writes over one version both succeed across a failover

Status: fixed

- **Found by** a model tester of merges.
- **How it showed.** One write with `if_seq_no` got 200 from the cut-off leader, and another with the same condition from its successor.
  The merge put the first into `convoy-conflicts`.
- **Cause.** A primary validated conditions while its shard's tail was outstanding.
- **Fix.** `OutstandingTails` says whether an epoch is unproven, or an index of the same name is being merged. `WriteAdmission` passes that
  to the writer, which then refuses a condition on an absent document or a former leader's version, and the record's later items of that id.
  `BulkWrite` finishes the other items, and runs these again after the merge or `accept_loss`, or leaves them their 503 at the timeout.
  The deletes of `_delete_by_query?allow_incomplete=true` carry a flag that exempts them.
- **Same mistake.** Two creates of one id in a plain index can still both get 201, and the earlier goes to the conflict stream. Refusing
  the second would stop every producer that sends events with ids to plain indices while a region is dark.
- **Rejected.** `incomplete` as the condition: a dark follower or a boot sets it too, and would stop conditional writes without any
  failover. Refusing the whole batch would delay its unconditional items.
- **Cost.** Conditional writes to existing documents are unavailable until the former leader has reported. A new error type and a flag in
  two messages, in force from feature level 3.
- **Tests.** `OutstandingTailTest`, `BulkWriteTest`, `DeleteByQueryTest`, and the simulator's invariant `CONDITIONS_HOLD`.
