# core-1: a follower with a restricted certificate keeps a deleted index for good

Status: fixed

- **Found by** a model tester of the core, on real processes. Kind: deleted data stays readable, and fresh reads fail without an end.
- **Promises.** A follower mirrors deletions. A deletion takes effect in every region. `_erasure` lists what may still hold a deleted document.
- **Trigger.** The follower is down or cut off while a stream or index is deleted, and the leader begins another epoch before it returns, as by a switchover.
- **How it shows.** The follower keeps returning the deleted documents. If the name is in use again, the old index becomes `NAME-recovered-...`, so `NAME*` returns both.
  Every read with `max_staleness` that includes the index gets 503. Health is green, `_erasure` reports nothing, and `DELETE` and `accept_loss` get 403.
- **Cause.** `CatalogMirror.wasKnownToLeader` removes an unlisted index on one of five kinds of evidence, and a restricted follower has none of them after an epoch change.
  Its `listed_epoch` is the old one. `CatalogFilter` drops all `changes`, and so the tombstones, and sets `partial`, which voids the marks. `wasReportedToLeader` excludes a limited scope.
  `ExpiredGenerations` covers only retention.
- **Fix.** The export says whether the leader's own catalog is whole (`is_whole_in_scope`), and the marks then decide as for any follower. If the leader is itself partial, the index stays, health names it, and the follower's `accept_loss` removes it.
- **Rejected.** Exporting tombstones. They can be pruned, and would need their own filter by scope.
- **Same mistake.** Streams, backing indices and the deletions of a successor take the same path, and so get the same fix.
- **Test.** `system-tests/cases/security/core_1_restricted_follower_keeps_deleted_index.py`
