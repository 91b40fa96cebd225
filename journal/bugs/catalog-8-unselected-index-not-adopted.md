# catalog-8: an index outside the promoted follower's patterns is never adopted

Status: fixed

- **Found by** a model tester of the catalog across regions, at 034bf420.
- **How it showed.** East followed only `ev-*`. After a failover and home's return, the complete leader answered 404 for home's `orders`, and one write
  created a new index of that name.
- **Cause.** `IndexAdoption.isKnown` took a skipped index as known unless a group, a local name or a pattern selected it.
- **Fix.** A partial leader adopts every index that it lacks and has no tombstone for. A leader that is already in this state does so at the member's
  next report. `CatalogFollowingTest.promotingAPartialFollowerDeletesNothingOnTheOldLeader` had asserted the absence, and now asserts the adoption.
- **Same mistake.** None found.
- **Cost.** A promoted follower needs the space for everything that it had skipped. An expired index can return from a lagging member until retention
  deletes it again; catalog-3 keeps it apart from its successor.
- **Test.** `LocalIndexTest.leaderAdoptsWhatItSkippedAndIsWholeAfterwards`.
