# search-7: a scroll skips a page when the client retries after a 503

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** Start a scroll of 50 documents on one node, continue it on another, and pause the first while page 2 is read.
The request got 503. The retry and all later pages got 200, and held 40 documents.

**Cause:** The owner applied the update of the position after the request had timed out. Every page had the same `_scroll_id`, so
a retry looked like a request for the next page.

**Fix:** From feature level 3, the id has the number of its page, and the position keeps the previous cursor. A repeated id reads
the same page, and a late update has no effect. The first id still advances each time, because programs that send only it work
with OpenSearch and with the last release. A request with it gets a 404, which no client retries, if its update may have been
applied. It does not advance once its client has disconnected. A client that repeats the first id and then sends a later one has
missed a page, and gets a 404.

**The same mistake elsewhere:** A response that is lost after the update, when the coordinator dies or the client times out, is
covered in the same way. The first id now gets a 404 when it is repeated: see search-13. The Node.js clients' helper and elasticdump send the latest id.

**Rejected:** Repeating the page for the first id too would give programs with a constant id the second page forever. Refusing its
repetition would fail them without any fault.

**Cost:** The position holds one more cursor. A pause of the owner during the second page ends the scroll.

**Test:** `PinnedPagingTest`, from `repeatedScrollIdReturnsTheSamePage` on, and `PagingModelTest`.
