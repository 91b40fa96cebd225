# limit-10: a few searches without a body over many distinct mappings end the node

Status: fixed

- **Found by** a model tester of the limits. Kind: crash or hang. Takes: plain use, where dynamic fields make the generations' mappings differ. Breaks the [heap budgets](../../docs/limits.md).
- **Steps.** 1,500 empty indices of 981 fields that differ in one field, two thirds of the catalog's limit. Send `GET /logs-*/_search` every 0.7 s, up to 16 times.
- **How it showed.** Expected: 200 or 429. Got: `OutOfMemoryError` in one run; in the other no search was answered in 100 s. Without the script, with 2,200 such indices, 12 and then 3 searches over 1,111 of them ended the node, and a write waited 40 s.
  Repeated 2 of 2 and twice without the script; the control (equal mappings) passed. Searches that start at the same moment survived, presumably because they share entries of the mapping cache.
- **Cause** (thread dump, read). `FieldResolver.resolveMappings` parses every distinct mapping into one list, without a budget or a deadline. Beyond the cache of `Mapping.parse`, each search has its own copies.
  `SearchExecution.plans` holds a `Mapping` per plan too, and `heapBytes` counts only the query. Unlike known-33, the catalog was within its limit and the idle node healthy.
  `ShardLayout` kept a copy for each loaded shard, which the budget of loaded shards does not count.
- **Fix.** `MappingCache` has one instance per mapping for as long as anything uses it, and equal fields of different mappings are one object. A search reserves each mapping that it holds,
  and `SharedReservations` charges it to `searches` once for all of them. A layout holds its mapping weakly. The 16 searches now get 200. Before the fix, a later run of the script had 504 for all, which it took for a pass; it now requires a 200.
- **Rejected.** Charging each search for all its mappings refuses concurrent searches of one stream. Counting parsed mappings in the catalog's limit refuses new fields, and so writes, in catalogs that fit today.
  Keeping only the fields that a request names needs a pass over all mappings for each name that compiling finds.
- **Cost.** A reservation for each distinct mapping of a search that has several; not benchmarked. A search whose mappings alone exceed `searches` gets 429: by the estimate, from about 2,300 similar mappings of 1,000 fields
  on 1 GiB, or 600 without a common field. A shared field is charged to the mapping that was parsed first, so it is uncharged while no search holds that one.
- **Test.** `system-tests/cases/memory/limit_10_search_over_many_mappings.py`. The node has a heap of 1 GiB and four processors. `SearchBudgetCoverageTest` has the rules.
