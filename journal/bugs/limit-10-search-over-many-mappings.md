# limit-10: a few searches without a body over many distinct mappings end the node

Status: open

- **Found by** a model tester of the limits. Kind: crash or hang. Takes: plain use, where dynamic fields make the generations' mappings differ. Breaks the [heap budgets](../../docs/limits.md).
- **Steps.** 1,500 empty indices of 981 fields that differ in one field, two thirds of the catalog's limit. Send `GET /logs-*/_search` every 0.7 s, up to 16 times.
- **How it showed.** Expected: 200 or 429. Got: `OutOfMemoryError` in one run; in the other no search was answered in 100 s. Without the script, with 2,200 such indices, 12 and then 3 searches over 1,111 of them ended the node, and a write waited 40 s.
  Repeated 2 of 2 and twice without the script; the control (equal mappings) passed. Searches that start at the same moment survived, presumably because they share entries of the mapping cache.
- **Cause** (thread dump, read). `FieldResolver.resolveMappings` parses every distinct mapping into one list, without a budget or a deadline. Beyond the cache of `Mapping.parse`, each search has its own copies.
  `SearchExecution.plans` holds a `Mapping` per plan too, and `heapBytes` counts only the query. Unlike known-33, the catalog was within its limit and the idle node healthy.
- **Suggested fix.** Charge each parsed mapping to the search, and keep only the definitions of the fields that the request names.
- **Test.** `system-tests/cases/memory/limit_10_search_over_many_mappings.py`. The node has a heap of 1 GiB and four processors.
