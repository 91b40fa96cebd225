# history-2: an earlier item of a bulk overwrites a later, acknowledged item with the same id

Status: open

- **Found by** a model tester of replication and failover.
- **Kind.** Lost data. Trigger: a mapping update takes longer than the bulk's `timeout`.
- **Promise.** Items with the same id run in request order, and an acknowledged write is kept.
- **How it shows.** A bulk has 10,001 items; the first and the last index one id, and the first has a new field. While another request's mapping update
  waited for a slow disk under the controller, the first got 503 and the last 201. Once the mapping had committed, the document had the first item's source.
- **Cause.** A bulk runs in steps of 10,000 items or 4 MiB. `BulkWrite.finishStep` starts the next step although a batch of the last
  one ended with an unknown outcome. That batch still waits on the primary, in `PrimaryWrites.resubmitAfter`, and is logged when its
  mapping update commits. Nothing cancels it at its deadline.
- **Suggested fix, untested.** Once a batch ends with an unknown outcome, fail the request's later items that name one of its ids with
  503, as `ForwardedWrite.failItems` does for later parts. In a stream, compare ids across the stream and its backing indices
  (`WritePlan.mustPostpone`).
- **Same mistake.** By reading: any other delay of a sent batch, such as a connection that delivers late after a partition, or
  `waitUntilApplied` in `admitWrite`; steps that `RECORD_FULL` or `mustPostpone` cause in small bulks; and the steps on the leader of a
  forwarded part.
- **Script.** `system-tests/cases/replication/history_2_bulk_step_overtaken.py`
