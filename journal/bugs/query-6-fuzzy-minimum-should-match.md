# query-6: `minimum_should_match` makes a lone fuzzy term exact, or makes it match nothing

Status: fixed

- **Found by** a model tester of the query engine. Kind: wrong answer, in plain use.
- **How it showed.** `truck~1` in `query_string` or `simple_query_string` matched 1 or 0 documents instead of 2. Under `must_not`, `_delete_by_query` deleted a document that it had to keep.
- **Cause.** A fuzzy term is a boolean query whose optional clause scores the exact term. Only `match` wrapped it, so elsewhere the option applied to that clause.
- **Fix.** `TermQueries.createFuzzy` adds the wrapper for every caller. The other boolean queries of single terms are inside a constant-score query.
- **Test.** `system-tests/cases/search/query_6_fuzzy_minimum_should_match.py`.
