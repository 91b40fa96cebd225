# search-14: `_delete_by_query` ignores a part of its request

Status: fixed

**Found by:** Reading the endpoint for clients-14, and the leads of the model testers of reads and of clients.

**How it showed:** With `q`, the query in the body was dropped, and the matches of `q` were deleted. Without `q`,
`default_operator` and its siblings were dropped. With `conflicts=proceed` and `max_docs`, a conflict could end the request below
`max_docs` while matches remained.

**Cause:** The endpoint built its body like a search, in which `q` overrides the query. It also cut a page to `max_docs`, but
advanced past all of it.

**Fix:** `_delete_by_query` and `_count` answer 400 to both combinations. OpenSearch does so for `_count`, and lets `q` win in a
deletion. The position advances to the last hit that was sent.

**The same mistake elsewhere:** `?_source=a&_source_includes=b` returned both fields, and now returns `b`, as OpenSearch does.
Duplicate keys and unknown options were already refused. A `null` bound or clause counts as absent, as in OpenSearch.

**Cost:** None.

**Test:** `DeleteByQueryTest`, and `ReadEndpointsTest.sourceIncludesReplaceThePatternsOfTheSourceParameter`.
