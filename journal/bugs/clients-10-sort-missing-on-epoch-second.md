# clients-10: a numeric sort `missing` on an `epoch_second` field is read as seconds

Status: fixed

**Found by:** A model tester of clients and the REST API.

**How it showed:** With `missing: 1700000100000`, a document without the field sorted last. OpenSearch puts it between 1700000000
s and 1700000500 s.

**Cause:** `SortSource` parsed `missing` with the field's format.

**Fix:** An integer, also in a string, is milliseconds.

**The same mistake elsewhere:** Aggregations parse `missing` with the format, as OpenSearch does.

**Cost:** None.

**Test:** `EdgeValueTest.integerMissingValueOfADateIsInMilliseconds`.
