# recorded-2: a scroll over a stream gets 404 once retention deletes any of its generations

Status: fixed

- **Found by** reading, and then by a model tester that checked a record of requests, on real processes. Kind: failed request. It takes no fault.
- **Steps.** Open a scroll over a stream, with a `range` that matches only recent events. Let the oldest generation expire, and ask for the next page.
- **Promise.** [Paging](../../docs/search.md#paging): "Every page of a scroll or point in time comes from the documents and mappings at the time of pinning." No page names this exception.
- **How it showed.** The page gets 404 `index_not_found_exception`. With hourly generations, no export of a stream under retention can last an hour.
  In the record, the first request got that 404 too, with a `_freshness`, so its client could not tell it by status and type from a stream that does not exist.
- **Cause.** A scroll pins every shard, whatever its query, and `PinnedTarget.listShards` fails if any of them has been deleted.
- **Elsewhere.** A point in time uses the same method. `_delete_by_query` skips deleted indices.
- **Fix.** A scroll records the frozen generations that its time range excludes, and skips those once they are deleted. It pins again if an index is deleted before its first page; no test hits that race.
- **What remains.** Only a frozen generation has final time ranges, so the script now waits for the freeze, which by default precedes any expiry after over ten minutes. A point in time has no query when it pins, and still gets 404. The manual says both.
- **Test.** `system-tests/cases/search/recorded_2_retention_ends_scroll.py`. `is_scroll_of_expired_generation` in `system-tests/history/record.py` still exempts the scrolls that read an expiring stream whole.
