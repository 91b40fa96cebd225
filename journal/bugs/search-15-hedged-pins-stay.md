# search-15: closing a point in time leaves the pins of a hedged request

Status: fixed

**Found by:** A lead of the model tester of reads.

**How it showed:** The pins on a node that lost a hedged request counted toward its 1,000 contexts, and kept its files, until they
expired.

**Cause:** The id names only the winning node of each shard, and only those got the release.

**Fix:** The release goes to every copy of the shards. The response waits only for the nodes in the id. A pin that is created
after the release still expires.

**The same mistake elsewhere:** A repeated attempt pins other copies too, and is covered.

**Rejected:** Without hedging, a paused node would delay the opening until the timeout.

**Cost:** One message per further node that holds a copy.

**Test:** `PinnedPagingTest.closingAPointInTimeReleasesThePinsOfOtherCopies`.
