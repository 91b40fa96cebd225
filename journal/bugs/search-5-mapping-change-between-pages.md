# search-5: a sorted scroll or point in time repeats or skips hits when a mapping changes between pages

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** Page through 30 events sorted by a dynamically mapped field, and after page 2 give the field another numeric
type in a new generation. A scroll returned 37 or 13 hits, and a point in time 40 or 10. Every page got 200.

**Cause:** Each page resolved its fields from the current catalog. The common type changed, and with it the marker of a missing
value and the text of a float, while the cursor came from the earlier page.

**Fix:** `MappingRead` asks the pinned snapshots for the mappings that they are searched with, and the coordinator resolves over
those. A scroll does so for its first page and stores the result in its position. A point in time has no state on its coordinator,
so it does so for every page. Below feature level 3 some nodes lack the action: a scroll then stores what the catalog gave for its
first page, and a point in time uses the catalog as before.

**The same mistake elsewhere:** `_delete_by_query` now resolves once too. search-6 has the same cause.

**Rejected:** Mappings in the id of a point in time would make it grow with the number of fields, and let a client supply them.
Mapping versions in the id cannot bring an old mapping back. A cache on the coordinator would save the round trip, and was left
out as speed work.

**Cost:** One more round trip to the pinned nodes, with their distinct mappings, per page of a point in time and per start of a
scroll.

**Test:** `PinnedPagingTest.laterMappingChangesNoPage`, and `PagingModelTest`, which interleaves pages with writes, mapping
changes, flushes and sealing.
