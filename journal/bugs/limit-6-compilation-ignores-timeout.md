# limit-6: compiling ignores `timeout` and a closed connection; 20 requests stop all reads of a node

Status: fixed

- **Found by** a model tester of the limits. Kind: hang. Takes: requests within all limits. Breaks the promises of `timeout` and of isolation from expensive searches.
- **Steps.** 20 searches with `timeout=2s`, each with a `filters` aggregation of 1,000 fuzzy `multi_match` queries over 111 fields. Or (`--simple`) 100 `simple_query_string` clauses of
  1,000 prefixes over 900 numeric fields.
- **How it showed.** Expected: 504 after 2 s. Got: no response in 20 s. 20 s after all connections closed, the node was still busy, and a count of one document in another index got no response in 15 s.
  Repeated 2 of 2 in each form; both controls passed.
- **Cause** (confirmed by thread dumps). `QueryCompiler` has no budget, so it neither checks the deadline nor can be preempted. `FiltersAggregation.resolveOwnFields` gives each filter a new `QuerySize`, so one request may compile
  1,024 times 64 MiB per aggregation. In `SimpleQueryCompiler`, a lenient failure adds nothing to `QuerySize`, and its terms do not count as clauses; `query_string` refuses the same text at once.
- **Fix.** Each clause, term and ignored lenient failure is a step of the [`CompilationAccount`](../compilation-budget.md), which checks the deadline. All filters of a request share the account. `Pipelines.addSteps` looks names up in a sorted set.
- **Cost.** A search whose timeout expires while its coordinator compiles gets 504, also with partial results allowed.
- **Same mistake, also fixed** (seen once). `Pipelines.addSteps` compares every `buckets_path` entry with every name before any limit. 500,000 entries and 1,000 names kept a thread for over 30 s.
- **Tests.** `SearchBudgetCoverageTest` and `system-tests/cases/memory/limit_6_compilation_ignores_timeout.py`. The node has a heap of 1 GiB and four processors.
