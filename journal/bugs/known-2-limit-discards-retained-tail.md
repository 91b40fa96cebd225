# known-2: a request at the shard limit or the catalog's budget discards a retained tail

Status: fixed

- **Found by** a model's review of the known limits, and a design review as design-10. Model testers reproduced both. Kind: lost writes, with complete reads.
- **Promise.** An index that one leader deleted and a later one wrote in "stays, with all its documents" (catalog.md).
- **How it shows.** An isolated leader acknowledges a document and the deletion of its index. A write to a new index at `cluster.max_shards`, or a new field in a full catalog,
  then removes the retained copies. The successor keeps the index without that document.
- **Cause.** Both limits called `RetainedDeletions.releaseAll` to make room, which [cutoff-1](cutoff-1-voided-deletion-loses-tail-without-group.md) had accepted as a cost.
- **Fix.** `releaseAtLimit` removes only the copies that no successor needs. A request that still does not fit gets 429, which shippers retry. A rollover does not count those copies.
- **Rejected.** Not counting retained copies at all: a loop that creates and deletes indices beside a dark follower would then exhaust the heap.
- **Cost.** At a limit, a deletion makes room only once every member has mirrored it, the lease period has passed, or the loss is accepted.
- **Test.** `RetainedDeletionsTest`. Its test of the shard limit expected the release, and now expects it only after the deletion is mirrored.
- **Scripts.** `system-tests/cases/merge/known_2_*.py`
