# clients-9: queries on `_index` do not match alias names, so `_delete_by_query` deletes documents that it should spare

Status: fixed

**Found by:** A model tester of clients and the REST API.

**How it showed:** `term`, `terms`, `prefix`, `wildcard` and `query_string` on `_index` with an alias counted 0, and 1 in
OpenSearch. `must_not` of that term in `_delete_by_query` emptied the alias's index too.

**Cause:** A shard knew the names of its index and stream, but no aliases.

**Fix:** If a body may name `_index`, the coordinator sends its aliases with the search, and a scroll or deletion keeps them. An
older node cannot read them, so below feature level 3 a search answers as before, and `_delete_by_query` on `_index` gets a 400 if
the cluster has an alias.

**The same mistake elsewhere:** The `filter` aggregation uses the same code, and is covered.

**Rejected:** Each node's own catalog could give the shards different versions of an alias. Rewriting the query cannot reach into
a query string.

**Cost:** One pass over each search body. A search that names `_index` carries all aliases.

**Test:** `IndexFieldTest`, and `DeleteByQueryTest.excludedAliasIsSparedAtEveryFeatureLevel`.
