# documents-1: `_exists_:"field"` matches nothing, so its negation deletes every document

Status: fixed

- **Found by** a model tester of documents and searches.
- **Kind.** Lost data.
- **Trigger.** Plain use: a `query_string` or `?q=` that quotes the field name after `_exists_:`, as is usual for a name with a space or a hyphen.
- **Promise.** Listed queries answer as OpenSearch 3.5 does, and `_delete_by_query` deletes only the matches.
- **How it shows.** `_exists_:"hold"` and `_exists_:("a" OR "b")` get 200 with no hit, where OpenSearch returns the documents that have the field.
  `_delete_by_query` with `NOT _exists_:"hold"` therefore deletes all 10 documents instead of 5.
- **Cause.** Lucene's parser passes a quoted term to `getFieldQuery(field, text, slop)`. `QueryStringCompiler` tests for `_exists_` only in
  `getFieldQuery(field, text, quoted)`, so the quoted form is a phrase on an unmapped field named `_exists_`.
- **Fix.** Both overloads test for `_exists_`. It costs nothing.
- **Same mistake.** A pattern or range after `_exists_:` matched nothing, as in OpenSearch. Its matches are unknown, so it now gets a 400.
- **Test.** `UnsearchableFieldTest.searchesTheDocValuesOfAnUnindexedField`
