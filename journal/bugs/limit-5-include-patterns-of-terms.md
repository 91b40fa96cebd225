# limit-5: `include` patterns of `terms` end the node while the request is parsed

Status: open

- **Found by** a model tester of the limits. Kind: crash. Takes: one search of 110 KB. Breaks the [heap budgets](../../docs/limits.md).
- **Steps.** 40 `terms` aggregations, each with an `include` of 900 distinct characters followed by `x{4000}`. Each pattern is within all limits.
- **How it showed.** Expected: 200, 400 or 429. Got: `OutOfMemoryError`. Repeated 2 of 2; the control (one aggregation) got 200.
- **Cause** (read). `IncludedTerms.compilePattern` builds a `CharacterRunAutomaton`, a table of states times character classes, which neither `QuerySize` nor a budget counts.
  This is another path than the `regexp` query: each pattern compiles in 0.2 s, and only their sum is unbounded.
- **Suggested fix.** Check states times classes before building the table, and sum it over the request. `exclude` is the same code.
- **Test.** `system-tests/cases/memory/limit_5_include_patterns_of_terms.py`. The node has a heap of 1 GiB and four processors.
