# search-6: a later page of a scroll or point in time gets 400 after a mapping change

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** Generation 1 has `weight` and generation 2 does not. After page 1 of a sort by it, one write adds the field to
generation 2. Page 2 got 400, "No mapping found for [weight] in order to sort on".

**Cause:** As search-5. The current mappings had become equal, so the request carried no definitions, and the node compiled it
against a pinned mapping without the field.

**Fix:** That of search-5.

**The same mistake elsewhere:** The coordinator could also reject a page, or end a `_delete_by_query`, for a mapping that no
pinned shard had. It now validates against the pinned mappings.

**Rejected:** Always sending the current definitions removes the 400, but leaves search-5.

**Cost:** That of search-5.

**Test:** `PinnedPagingTest.laterMappingChangesNoPage`.
