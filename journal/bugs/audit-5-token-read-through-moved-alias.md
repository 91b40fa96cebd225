# audit-5: a `min_checkpoint` read through an alias lacks the write after the alias has moved

Status: fixed

- **Found by** a model tester of recorded histories. Kind: wrong answer. Trigger: plain use, without a fault.
- **How it showed.** An alias is moved to an existing index, and a document is then written to that index. A search of the alias on a follower, with the
  write's token, gets 200 from the alias's former target, for as long as the catalog lags.
- **Cause.** A token holds positions in shards and the origins of their indices, but nothing of the rest of the catalog.
- **Fix.** A read that omits an index of its token needs a catalog that was confirmed after the request arrived (`MinCheckpoint.omitsIndex`).
- **Same mistake.** That covers an index that is added to an alias, a deleted index whose name becomes an alias, and gets. A query on `_index` takes the same wait.
- **Cost.** A read of one stream with the token of a bulk to several waits for one catalog update, and gets 503 on a follower that is cut off.
- **Tests.** `ReadCoordinatorTest.minCheckpointReadThatAnAliasMayAffectNeedsACatalogFromAfterTheRequest` and
  `system-tests/cases/search/audit_5_token_read_through_moved_alias.py`.
