# shipper-3: a replay under its generated id duplicates an event that only the former leader held

Status: fixed

- **Found by** a model tester of clients and connectors.
- **How it showed.** A leader that is cut off holds 20 events without client ids. An operator reads them there and creates them in the new
  leader with their `_id` and `_source`, as elasticdump does with `--bulkAction=create`. After the merge, a complete read has each twice, with
  one id and `@timestamp`. It shows after automatic and manual failovers, and in 034bf420 too. Without a failover the replay gets 409, and
  a plain index or events with client ids end with one copy.
- **Promise.** "When that cluster returns, tail recovery removes the earlier copy" (exactly-once.md).
- **Cause, by reading.** `DuplicateRemoval.readClientEvents` and `RemovalScan` skip each id that `GeneratedId.parse` accepts for the shard's own
  index. The replay is in the new leader's generation, where the same id is an explicit one.
- **Fix.** While a former leader is unproven, `WritePlan` lets such a create wait for the tail, after which it gets 409.
  `OutstandingTails.mayHoldGeneratedId` takes an id of another incarnation that names a generation of the stream, or an unknown index and
  an incarnation that the catalog has seen for an unproven epoch. A random id can parse as a generated one, and must not wait.
- **Cost.** The create also waits if the new leader has the event. While a former leader is unproven, each explicit id in a stream is
  parsed once more; that was not measured.
- **Remainder** ([shipper-4](shipper-4-replay-of-generated-id-after-accepted-loss.md)). Both copies stay after `accept_loss`, below feature level 3, and if the new leader knows neither the event's
  generation nor its incarnation. Duplicates that are already stored are not removed.
- **Tests.** `BulkWriteTest`, and `system-tests/cases/merge/shipper_3_replay_of_generated_id.py`.
