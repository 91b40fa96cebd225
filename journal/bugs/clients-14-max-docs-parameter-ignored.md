# clients-14: `_delete_by_query` ignores `?max_docs` if the body has that key, even as null

Status: fixed

**Found by:** A model tester of clients and the REST API.

**How it showed:** `?max_docs=1` deleted all 5 matches with `"max_docs": null` in the body, and 4 with `"max_docs": 4`.

**Cause:** A parameter was copied only if the body lacked the key, and a null then counted as absent.

**Fix:** A null counts as absent in both places, and two different values get a 400.

**The same mistake elsewhere:** `conflicts`, `scroll` and `scroll_id` pass through the same method. `?conflicts=abort` now also
overrides the body. See search-14 for the rest of the endpoint.

**Cost:** None.

**Test:** `DeleteByQueryTest.noParameterIsIgnored`.
