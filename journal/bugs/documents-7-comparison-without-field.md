# documents-7: a `query_string` with `fields` reads a word that starts with `<` or `>` as a range

Status: fixed

- **Found by** a model tester of documents and searches.
- **Kind.** Wrong answer, and lost data through `_delete_by_query`.
- **Trigger.** Plain use: a `query_string` with `fields`, and a word without a field name that starts with `<` or `>`, such as `<nil>` or `<html>`.
- **Promise.** Listed queries answer as OpenSearch 3.5 does, and `_delete_by_query` deletes only the matches.
- **How it shows.** `<nil>` matches every document with a word that sorts before `nil>`, and the script deletes 10 documents instead of 2. OpenSearch analyzes the
  word as text. It reads a comparison only if the term has a field: its own, or the default field, which is absent when `fields` is given.
- **Cause.** `QueryStringCompiler.getFieldQuery` calls `getComparisonQuery` for `DEFAULT_FIELD` too, whether or not the request lists `fields`.
- **Fix.** A term without a field is no comparison if `fields` is given. Without `fields`, both systems read one. It costs nothing.
- **Same mistake.** Of 3,547 random query strings only one other differed, and is fixed too: with `analyzer`, OpenSearch also normalizes the bounds of a range on a keyword field.
- **Test.** `UnsearchableFieldTest.searchesTheDocValuesOfAnUnindexedField`
