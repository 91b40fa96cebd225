# dependency-1: one search with a regular expression of 31 characters ends the node

Status: fixed

- **Found by** a model tester of the libraries' behaviour. Kind: crash, from one search.
- **How it showed.** `a` followed by 30 `+`, or an intersection of 24 operands, exhausted a heap of 4 GiB in `regexp`, `query_string` and `terms.include`. A class of 900 characters with `{4900}` ran for minutes. 990 opening parentheses gave a 500.
- **Cause.** Lucene's `RegExp.toAutomaton` has no work limit. The estimate before it counted `+` as one copy instead of two, an intersection as a sum instead of a product, and no transitions. The limit of `determinize` counts states but not their transitions.
- **Fix.** `AutomatonBuilder` applies Lucene's operations one operator at a time. Before each, it charges an upper bound of the result's states and transitions, computed from the real operands, against 1,000,000. Determinization and intersection count what they build (see [regexp-1](regexp-1-word-list-is-refused.md)), and the table that matches terms is bounded.
- **Rejected.** A corrected estimate on the syntax tree. Products of estimates grow much faster than the automata, so it refuses ordinary intersections, and it cannot know the size after a complement.
- **Cost.** The bound is per pattern; the sum over a request is another bug, limit-5.
- **Tests.** `system-tests/cases/memory/dependency_1_short_regexp_exhausts_heap.py`. `RegularExpressionsTest` has eleven patterns that must be refused, large ordinary ones, and 2,000 random ones whose language must equal Lucene's.
