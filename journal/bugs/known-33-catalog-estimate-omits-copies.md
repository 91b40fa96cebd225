# known-33: the catalog's estimate omits hosted copies, and rollovers pass its limit

Status: suspected

- **Found by** a measurement for the [heap budgets](../heap-budgets.md). Kind: crash. Takes: a small heap and many generations. Only the size was measured; no node has run out of memory this way.
- **How it showed.** A full catalog, estimated at 13 MB with 1,168 shards, raised the live heap of a node of 256 MiB by 42 MiB.
- **Cause.** `CatalogSize` omits hosted copies, parsed mappings and cached Raft entries, and `CatalogBudget` never refuses a rollover.
- **Suggested fix.** Count hosted copies in the catalog's budget.
- **Same mistake.** [Deleted indices](limit-8-deleted-indices-outside-catalog-budget.md) and [restores](limit-12-restore-ignores-full-catalog.md).
  `CatalogSize` also omits `CatalogChange` entries, which grew from 955 to 6,820 in 20 minutes of deletions of distinct names; `CatalogChanges.dropOldUuids` drops only those by UUID.
