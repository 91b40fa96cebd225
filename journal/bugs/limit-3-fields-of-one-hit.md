# limit-3: `fields` of one hit ends the node

Status: fixed

- **Found by** a model tester of the limits. Kind: crash. Takes: one search, of an unusual mapping or format. Breaks the [heap budgets](../../docs/limits.md).
- **Steps.** One text of 3 MB with 500 field aliases, searched with `"fields": ["*"]`. Or (`--format`) 100,000 dates, and a `format` with a literal of 20,000 characters.
- **How it showed.** Expected: 200, 400 or 429. Got: `OutOfMemoryError`.
  Repeated 2 of 2 in each form; both controls passed.
- **Cause** (read). `FieldFetcher.fetchFields` formats all values and serializes them without a budget; `HitQueue.fetchDocument` charges the result afterwards.
- **Fix.** `FieldFetcher` formats one value at a time into a `JsonOutput` that grows within the search's budget. All the options named below share it.
- **Cost.** Not measured; it replaces a map of lists for each hit.
- **Same mistake, also fixed.** `docvalue_fields`, `top_hits`, `top_metrics` and inner hits use the same method.
- **Tests.** `SearchBudgetCoverageTest` and `system-tests/cases/memory/limit_3_fields_of_one_hit.py`. The node has a heap of 1 GiB and four processors.
