# search-3: `query_string` on a keyword with `index: false` matches nothing, so `NOT field:value` deletes every document

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** Of 20 documents, 10 had `hold=yes`. The query string `hold:yes` got 200 with no hit, and `_delete_by_query`
with `NOT hold:yes` deleted all 20.

**Cause:** A query string without `fields` is lenient, and leniency turned every error into a query that matches nothing. That is
right for a value that the type cannot hold. It is wrong for an error that leaves the matches unknown.

**Fix:** Keyword and `ip` fields with doc values are searched, as in OpenSearch 3.5: the engine always built the same column for
them. `*` now includes them. A field with neither an index nor doc values throws `NotIndexedException`, which no leniency hides.

**The same mistake elsewhere:** All of these matched nothing and now get a 400: `exists`, `field:*` and a range without bounds on
a field that is not indexed; `exists` on an object, and a pattern other than `*` without `lenient`, that selects one; any query on a path under
`enabled: false`; a pattern or range on `_id`; a lenient pattern above the length limit; and, unless the request sets `lenient`, a
range or pattern that the named field cannot evaluate, such as `due:>=2027-13-01` or `code:40*` on a `long`.

**Rejected:** Refusing `*` in an index with one unindexed field would break every `q=word`. Unmapped fields still match nothing,
also under `dynamic: false`, because the generations of a stream routinely lack fields.

**Cost:** OpenSearch answers several of the refused queries with no hit. The manual lists the difference.

**Test:** `UnsearchableFieldTest`, and two answers in `recorded/search-options.txt`.
