# limit-5: `include` patterns of `terms` end the node while the request is parsed

Status: fixed

- **Found by** a model tester of the limits. Kind: crash. Takes: one search of 110 KB. Breaks the [heap budgets](../../docs/limits.md).
- **Steps.** 40 `terms` aggregations, each with an `include` of 900 distinct characters followed by `x{4000}`. Each pattern is within all limits.
- **How it showed.** Expected: 200, 400 or 429. Got: `OutOfMemoryError`. Repeated 2 of 2; the control (one aggregation) got 200.
- **Cause** (read). `IncludedTerms.compilePattern` builds a `CharacterRunAutomaton`, a table of states times character classes, which neither `QuerySize` nor a budget counts.
  This is another path than the `regexp` query: each pattern compiles in 0.2 s, and only their sum is unbounded.
- **Fix.** Parsing checks only the syntax. `TermPattern` compiles at the first use, under the [`CompilationAccount`](../compilation-budget.md), and each shard's search reserves the result. Above 65,536 entries it builds no table, and searches the automaton's transitions.
- **Cost.** Large patterns match more slowly. A pattern that is too complex gets no 400 from a target without indices.
- **Tests.** `SearchBudgetCoverageTest` and `system-tests/cases/memory/limit_5_include_patterns_of_terms.py`. The node has a heap of 1 GiB and four processors.
