# known-33: the catalog's estimate omits hosted copies, and rollovers pass its limit

Status: open

- **Found by** a measurement for the [heap budgets](../heap-budgets.md). Kind: crash. Takes: a small heap and many generations.
- **How it showed.** On a node of 256 MiB, 6,000 empty shards raised the live heap by 46 MB, and the catalog's estimate was 13 MB. Frozen, 6,250 shards took 47 MB, and the estimate was 5 MB.
  The 130th rollover of a stream of 250 shards ended the node with `OutOfMemoryError`.
- **Cause.** A hosted copy takes about 6 KB for its engine and its replication state, frozen or not, which no budget counted. `CatalogBudget` never refuses a rollover.
- **Fixed in part.**
  - A new index, stream or restore gets 429 once an average node's copies exceed four times the catalog's limit. That admits every catalog of one-shard generations that fitted before. It assumes the default number of replicas.
  - A node counts its copies and its `CatalogChange` records toward its memory tails, with the catalog and up to the catalog's limit. A node with tens of thousands of copies and a small heap therefore flushes earlier; that was not benchmarked.
  - Cached mappings take at most 1/32 of the heap, and searches [charge the others](limit-10-search-over-many-mappings.md).
- **Rejected.** Counting copies within the catalog's own limit: 400 streams of 168 generations have 400 MB of copies on each of three nodes, so heaps below 4 GiB would refuse new fields, and with them writes.
  Counting `CatalogChange` records there: no request removes a tombstone, so the catalog could stay full for good. Refusing rollovers: a failover needs them, and retention deletes only rolled-over generations.
- **Left.** Rollovers still add copies without a bound, and tombstones of distinct names accumulate (955 to 6,820 in 20 minutes of deletions). A fix would host a frozen copy without an engine until something reads it.
- **Same mistake.** [Deleted indices](limit-8-deleted-indices-outside-catalog-budget.md) and [restores](limit-12-restore-ignores-full-catalog.md).
- **Test.** `system-tests/cases/memory/known_33_rollovers_exhaust_heap.py` shows the rollovers, and `CatalogBudgetTest` the refusal.
