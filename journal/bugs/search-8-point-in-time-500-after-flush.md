# search-8: a point in time answers 500 after a flush

Status: fixed

**Found by:** A model tester of reads, pinned views and sealing.

**How it showed:** Search a point in time, sorted by an unmapped field with `unmapped_type: keyword`. Write a document with a
number in that field, and flush. The same search got 500 with a `NullPointerException`.

**Cause:** The pinned view moved to the whole flushed segment, with the columns of fields that its mapping lacks. Sorts open a
column by name, and took the numeric column for a keyword.

**Fix:** The replaced leaf hides each field that the memory tail had no column for, so the view has the same columns before and
after the flush. A hidden field's length is not cached for the segment, since other views read it.

**The same mistake elsewhere:** Aggregations open columns by name too, and failed in the same way. Hiding the column covers every
reader.

**Rejected:** A check of the mapping in each reader would have to be repeated in sorts, collapse and aggregations.

**Cost:** One lookup in a set, usually empty, per opened column.

**Test:** `PinnedViewTest.pinIgnoresTheColumnsOfLaterFields`.
