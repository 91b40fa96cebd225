# regioncheck-2: a deleted stream returns if the promoted follower had skipped an unrelated index

Status: open

- **Found by** a model tester of the fix of [recheck-1](recheck-1-local-deletion-drops-leader-index.md). It is a regression: 034bf420 passes the script.
- **Kind.** Wrong answer. Trigger: one failover without a group, to a follower whose patterns skip some index.
- **Promise.** A deleted stream or index does not return, unless a later leader wrote in it. docs/catalog.md now states the exception.
- **How it shows.** East follows `ev-*`. Home creates `ev-a` just before the failover, and the shipper retries the same events on east, which creates the
  stream too. A user deletes the stream on east. When home returns, the stream is back with every deleted event.
- **Cause.** `CatalogChanges.getMinEpoch` limits every tombstone of a partial catalog to the epoch of the deleted index, also if the name matches
  the follower's patterns and was never local. Home's stream is of an earlier epoch, so it is adopted.
- **Suggested fix.** Set `min_epoch` for a partial catalog only if the name could have been skipped: the patterns or the certificate's scope at the promotion
  omitted it, or it was local or unfollowed. Where that is unknown, keep the limit, since it prevents lost data.
- **Script.** `system-tests/cases/catalog/regioncheck_2_deleted_stream_returns.py`
