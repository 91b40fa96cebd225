# journal-11: an update logs a damaged page, so one bad disk corrupts the document in every region
Status: fixed

A model tester of the admitted limits found it. While a client updated documents, one bit of another document's value was flipped in
the primary's segment. An update of that document got 200, and a follower with an intact disk then held the changed value under valid checksums.

## Cause

For speed, `ebb1b520` let lookups by id skip the checksum of a page that had been verified in the same second. Under steady updates
that was nearly every page. The check also covered the mapping and not the copy that had been taken from it. Joins of tails used the same
lookups, and the id index and the operation offsets were verified only once.

## Fix

Lookups read verified copies, as all readers now do. [journal-10](journal-10-search-reads-damaged-page.md) has the design, the other
readers and the cost. Reverting `ebb1b520` alone would have left the id index and the offsets unverified. A value that was already logged
has valid checksums on every copy, so it can be neither found nor repaired.

## Test

`LateDamageTest.lookupsOfUpdatesReturnStoredSourcesOrFail`.
