# searchcheck-4: `exists` on an object ignores a child with `enabled: false`

Status: open

- **Found by** a model tester of the fix of search-3.
- **Kind.** Broken promise; lost data through `_delete_by_query`. Trigger: plain use. OpenSearch and 034bf420 match the same documents.
- **Promise.** `exists` on an object gets 400 if the object has a field that is not indexed or a path under `enabled: false` (docs/search.md).
- **How it shows.** `request.body` has `enabled: false`. `_delete_by_query` with `must_not` `exists` on `request` gets 200, and deletes
  `{"request": {"body": {"serial": 1}}}`.
- **Cause.** `TermQueries.createExists` checks the named object and its parents, and then only leaf fields. A disabled child has none.
- **Suggested fix.** Also refuse a pattern other than `*` that selects a disabled object.
- **Same mistake.** `TextQueries.expandFields` with a pattern such as `request.*`.
- **Script.** `system-tests/cases/search/searchcheck_4_exists_ignores_disabled_child.py`
