# shipper-6: a former leader that is cut off answers 400 or 403 from its outdated aliases

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes. Kind: valid events refused for good. Trigger: a region failover, and then a change of an alias.
- **Promise.** If the cluster loses its write lease, writes get 503 (documents.md). The leader resolves an alias (api.md). Shippers discard an event after a 400, and discard it or stop after a 403.
- **How it shows.** `home` is cut off, and its successor moves two aliases. `home` answers 400 "only write ops with an op_type of create" where the old member is a stream,
  and 403 where the key covers only the new member. The successor stores the same writes. If the aliases move before the partition, `home` answers 503.
- **Cause.** `CatalogBarrier.waitForLeaseBeforeWrite` admits a write once the write lease is lost, and leaves the refusal to `WriteOperation.findRefusal`.
  `WriteTarget.resolveItem` and `getWritableIndex` run before that. The fix of [connector-12](connector-12-lagging-node-refuses-new-alias.md) covers only refusals that rest on an absent name.
- **Fix.** A leader that has lost the lease fails every item with the lease error before it interprets a name. Only the 403 for the name that the client sent stays.
- **Same mistake.** That also ends the 400 for a stream that the successor has replaced by an index, and the 409 "index was replaced". With `action.auto_create_index=false`, the controller answered 404 without the lease.
- **Not covered.** Without a group there is no lease, and a former leader that is cut off still leads.
- **Tests.** `BulkWriteTest.leaderWithoutItsLeaseRefusesNothingForGood`, and `system-tests/cases/security/shipper_6_isolated_leader_refuses_alias_write.py`
