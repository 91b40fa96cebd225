# shipper-6: a former leader that is cut off answers 400 or 403 from its outdated aliases

Status: open

- **Found by** a model tester of clients and connectors, on real processes. Kind: valid events refused for good. Trigger: a region failover, and then a change of an alias.
- **Promise.** If the cluster loses its write lease, writes get 503 (documents.md). The leader resolves an alias (api.md). Shippers discard an event after a 400, and discard it or stop after a 403.
- **How it shows.** `home` is cut off, and its successor moves two aliases. `home` answers 400 "only write ops with an op_type of create" where the old member is a stream,
  and 403 where the key covers only the new member. The successor stores the same writes. If the aliases move before the partition, `home` answers 503.
- **Cause, by reading.** `CatalogBarrier.waitForLeaseBeforeWrite` admits a write once the write lease is lost, and leaves the refusal to `WriteOperation.findRefusal`.
  `WriteTarget.resolveItem` and `getWritableIndex` run before that. The fix of [connector-12](connector-12-lagging-node-refuses-new-alias.md) covers only refusals that rest on an absent name.
- **Suggested fix.** In `BulkWrite.start`, fail every item without a result with the lease error if `isWriteLeaseLost` holds. A 403 for the name that the client sent needs no catalog, and can stay.
- **Same mistake, by reading.** A stream that the successor has replaced by a plain index gets the same 400. `WritePlan.addItem` answers 409 "index was replaced" before the lease is checked.
  Without a group there is no lease, and the former leader still counts as a leader.
- **Script.** `system-tests/cases/security/shipper_6_isolated_leader_refuses_alias_write.py`
