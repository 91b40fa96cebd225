# limit-11: `matched_queries` of a large page ends the node

Status: fixed

- **Found by** a model tester of the limits. Kind: crash. Takes: a raised `index.max_result_window` and `timeout`. Breaks the [heap budgets](../../docs/limits.md).
- **Steps.** `size` 300,000 with 1,000 named `match_all` clauses and `timeout=10m`.
- **How it showed.** Expected: 200 or 429. Got: `OutOfMemoryError` after two to three minutes. Repeated 2 of 2; the control (no names) passed. With `size` 10,000 the searches got 429 or 504.
- **Cause** (read). `NamedQueries.findNames` builds the lists of all hits before `HitQueue.fetchDocument` charges the first.
- **Fix.** `NamedQueries.findNames` reserves 8 bytes per match of a name before it lists them.
- **Cost.** Named hits count up to a third more toward the budget.
- **Test.** `system-tests/cases/memory/limit_11_named_queries_of_many_hits.py`. The node has a heap of 1 GiB and four processors.
