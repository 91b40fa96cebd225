# limit-1: concurrent fuzzy searches of 91 bytes end the node

Status: fixed

- **Found by** a model tester of the limits. Kind: crash. Takes: plain use on a wide mapping. Breaks the [heap budgets](../../docs/limits.md) (`searches` "holds compiled queries").
- **Steps.** Map 900 keyword fields. 32 clients send `{"multi_match": {"query": "delayed shipment in Bergen harbour", "fuzziness": "AUTO"}}`.
- **How it showed.** Expected: 200, 400 or 429; alone, the request gets 400 for its 64 MiB. Got: `OutOfMemoryError` in the first round.
  Repeated 3 of 3; the control (one client) passed. Also once on `convoy node` with `-Xmx4g`, its default collector, 22 cores and 128 clients.
- **Cause** (read). `SearchExecution.compilePlan` reserves `plan.heapBytes()` only after compiling, and never for a refused query. `QuerySize` bounds one query at 64 MiB,
  and four search threads per core compile at once: 256 MiB per core outside every budget.
- **Fix.** `QuerySize` charges each addition to the [`CompilationAccount`](../compilation-budget.md), on the coordinator, on the nodes and in `filters`. Each field of an `exists` counts 96 bytes.
- **Cost.** Concurrent queries of many MiB get 429 while they compile.
- **Same mistake, also fixed.** `FieldResolver.validateRequest`, `FiltersAggregation.resolveOwnFields` and `FilterKeys` compile before any charge too. `TermQueries.createExists` adds nothing to
  `QuerySize`, so 1,000 `exists` clauses of `*` are 900,000 uncounted queries: `--exists` ended the node 2 of 2 times, and its control passed.
- **Tests.** `SearchBudgetCoverageTest` and `system-tests/cases/memory/limit_1_concurrent_fuzzy_searches.py`. The node has a heap of 1 GiB and four processors.
