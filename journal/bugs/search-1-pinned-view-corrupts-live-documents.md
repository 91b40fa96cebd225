# search-1: a scroll or point in time held across a flush corrupts the live documents of later searches

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** Write 5,000 documents, start a scroll, create 10 documents, delete 10 others, flush and read another page.
Ordinary searches then returned the 10 deleted documents and none of the 10 new ones. The total was right.

**Cause:** A pinned view moves to the segment that its tail was flushed to, and hides the later documents by treating them as
deleted. `LiveDocuments` caches the list of a segment's deleted documents for all views, and assumed that a list that is not
longer than a view's own is a subset of it.

**Fix:** A cached list is reused only if each of its sequence numbers is deleted in the view. That holds in both directions, and
between two pinned views.

**The same mistake elsewhere:** The other caches by segment are safe. `CountCache` skips leaves with deletions, and the cached
field lengths include deleted documents. Scores read the same list, and are fixed with it. search-2 is the stored consequence.

**Rejected:** Keeping pinned views out of the cache needs a second kind of view, and leaves the assumption in place. A comparison
of lengths or of the views' ends cannot tell the lists apart.

**Cost:** One bit test per cached deletion, once per view and segment, for at most 16,384 deletions.

**Test:** `PinnedViewTest.viewsKeepTheirOwnDeletions`.
