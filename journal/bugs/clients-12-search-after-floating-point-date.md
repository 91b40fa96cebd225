# clients-12: `search_after` refuses a date's sort value in floating-point notation

Status: fixed

**Found by:** A model tester of clients and the REST API.

**How it showed:** `search_after: [1.7E12]` on a date sort got 400.

**Cause:** Only an integer node counted as milliseconds.

**Fix:** Every number with an integral value does.

**The same mistake elsewhere:** Booleans are read by the same code.

**Cost:** None.

**Test:** `EdgeValueTest.searchAfterTakesMillisecondsInFloatingPointNotation`.
