# search-13: a client that repeats a scroll's first id after a lost response gets the third page

Status: open

**This is a limit of the design.** A retry and a program with a constant id send the same two requests. The third page has a `Warning` header if the first id asked for it (`PinnedPagingTest.onlyThePageThatMayFollowALostOneHasAWarning`).

**Found by:** the fix of search-7, of which this is the remainder.

**How it shows:** the response with the second page is lost after the node has stored the position, and the client repeats its request. It gets the
third page with 200, and a 404 for its next request. A client that sends no further request, because that page is empty or short, misses the
second page unless it compares its count with `hits.total`.

**Cause:** a program that sends the first id for every page sends the same two requests, and expects the third page. That works with OpenSearch and
worked with every release. The node receives nothing that tells the two clients apart, so no answer is right for both.

**Rejected:** refusing a repeated first id in `ScrollPosition.rewindTo` closes this case, but fails every such program on its third page, without
any fault. Telling the clients apart by their connection fails behind a proxy, and for programs that open a connection per request.

**Script:** `system-tests/cases/search/search_13_lost_second_page_of_a_scroll.py`.
`PinnedPagingTest.scrollEndsOnceItIsKnownThatTheSecondPageWasLost` shows the 404.

**Review:** a model reviewer agrees, by reading `ScrollService`. Both clients send the id of the first response twice, whatever its format. A 404 in place of a short or
empty third page would close the silent case, but fail every scroll of that length by a program with a constant id. Only giving up those programs is a fix.
