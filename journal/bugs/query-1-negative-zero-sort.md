# query-1: a sort over -0.0 and 0.0 skips documents

Status: fixed

- **Found by** a model tester of the query engine. Kind: wrong answer, in plain use.
- **How it showed.** Of 20,000 flushed readings, the first page of an ascending sort lacked 3 of its 10 hits, and a scroll ended after 19,993.
- **Cause.** A slice is limited to the rank of its best documents, which assumes that a higher rank has a later value. The two zeros had different ranks and equal values.
- **Fix.** `HitRanks.ofFractions` gives both one rank, for every floating-point type and both directions. `RandomSearches` now has a field whose smallest values are both zeros.
- **Test.** `system-tests/cases/search/query_1_negative_zero_sort.py`.
