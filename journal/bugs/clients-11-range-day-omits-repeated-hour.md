# clients-11: a range up to a local day omits the hour that is repeated before midnight

Status: fixed

**Found by:** A model tester of clients and the REST API.

**How it showed:** 2026-04-04 has 25 hours in America/Santiago. `lte` of that date counted 24 hourly events, and `gt` included the
25th.

**Cause:** The date was rounded up to 23:59:59.999, at the earlier of two offsets.

**Fix:** A date without a time is rounded up to the millisecond before the next day starts.

**The same mistake elsewhere:** Where the last hour is skipped, as in America/Nuuk, the range took an hour of the next day. That
is fixed too.

**Rejected:** The later offset alone does not repair the skipped hour.

**Cost:** OpenSearch has the fault, so the manual lists a difference.

**Test:** `EdgeValueTest.localDayEndsWhereTheNextOneStarts`.
