# search-9: `search_after` takes a long near 2^63 for the marker of a missing value, and skips the remaining hits

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** With one `long` generation, whose values were near the ends of the range, and one `double` generation, pages of
3 returned 18 of 25 events.

**Cause:** `MissingMarkers.isOtherMarker` compared as doubles, so every long within 512 of an end equalled the marker, while only
the exact marker was escaped.

**Fix:** An integer in the range of a long is compared exactly. One outside it that rounds to the marker still counts, because
JavaScript sends 9223372036854776000.

**The same mistake elsewhere:** None found.

**Rejected:** Escaping all those values would need a text form with every digit.

**Cost:** None.

**Test:** `GenerationIndependenceTest.longsNearTheMissingMarkersSkipNoHits`.
