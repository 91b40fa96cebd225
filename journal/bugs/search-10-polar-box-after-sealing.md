# search-10: a `geo_bounding_box` at the north pole answers differently after sealing

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** A box from latitude 89.99999999 to 90 matched 20 events at the pole under `should`, and none under `filter` or
after sealing.

**Cause:** The box's own predicate found no code above the last one and was empty. Lucene's queries saturate to the last code, and
the layout decides which of them runs.

**Fix:** The predicate uses Lucene's encoded edges, and its special cases for exactly 90 and 180.

**The same mistake elsewhere:** A `left` edge of 179.99999999 differed likewise, and is fixed too. `geo_distance` uses the
predicate only to select candidates.

**Cost:** None.

**Test:** `EdgeValueTest.boxAtTheLastCoordinateMatchesAlikeInEveryLayout`.
