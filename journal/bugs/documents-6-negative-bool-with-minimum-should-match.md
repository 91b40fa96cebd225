# documents-6: a `bool` with only `must_not` and a `minimum_should_match` matches nothing

Status: fixed

- **Found by** a model tester of documents and searches.
- **Kind.** Wrong answer: an unlisted difference from OpenSearch. Below another `must_not` it makes `_delete_by_query` delete more than OpenSearch would.
- **Trigger.** Plain use: a query builder always sets `minimum_should_match: 1`, and a request has only exclusions.
- **Promise.** Listed queries answer as OpenSearch 3.5 does, apart from the listed differences.
- **How it shows.** The query gets 200 with no hit. OpenSearch returns every document that is not excluded.
- **Cause.** OpenSearch rebuilds a purely negative query with a `match_all` filter, and that drops the minimum. `QueryCompiler.compileBool` applies the minimum after it adds the filter.
- **Fix.** The minimum is skipped where the filter is added. It costs nothing.
- **Same mistake.** None: with `must` or `filter`, both systems match nothing, and `query_string` agreed in the same comparison.
- **Test.** `UnsearchableFieldTest.searchesTheDocValuesOfAnUnindexedField`
