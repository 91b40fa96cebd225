# searchcheck-4: `exists` on an object ignores a child with `enabled: false`

Status: fixed

- **Found by** a model tester of the fix of search-3.
- **Kind.** Broken promise; lost data through `_delete_by_query`. Trigger: plain use. OpenSearch and 034bf420 match the same documents.
- **Promise.** `exists` on an object gets 400 if the object has a field that is not indexed or a path under `enabled: false` (docs/search.md).
- **How it shows.** `request.body` has `enabled: false`. `_delete_by_query` with `must_not` `exists` on `request` gets 200, and deletes
  `{"request": {"body": {"serial": 1}}}`.
- **Cause.** `TermQueries.createExists` checks the named object and its parents, and then only leaf fields. A disabled child has none.
- **Fix.** A name or pattern other than `*` is also refused if it selects a disabled object.
- **Same mistake.** Both fixed: `TextQueries.expandFields` with a pattern such as `request.*`, and a field that the mapping declares under a
  disabled object, which counted as searchable although it never has a value.
- **Rejected.** Refusing every pattern that could match a path inside a disabled object, such as `*.id`. One disabled object would then fail each
  pattern that starts with a wildcard. The manual states this limit.
- **Cost.** These queries get a 400 where the last release answered from the searchable fields. docs/search.md lists rewrites.
- **Test.** `UnsearchableFieldTest`
