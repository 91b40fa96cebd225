# search-16: `_msearch` merges searches whose header is blank and whose body is `{}`

Status: fixed

**Found by:** A lead of the model tester of clients.

**How it showed:** Three such searches got two responses, where OpenSearch gives three, so the positions shifted.

**Cause:** Blank lines between searches are tolerated, and `{}` after one was taken for a header.

**Fix:** A body in which headers and searches alternate line by line is read as OpenSearch reads it. Any other body is read as
before.

**The same mistake elsewhere:** None.

**Cost:** One more pass over the body.

**Test:** `ReadEndpointsTest.multiSearchKeepsThePositionsOfSearchesWithBlankHeaders`.
