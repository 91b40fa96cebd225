# record-6: a follower outside the group answers 404 to a deletion that no majority holds

Status: fixed

- **Found by** the reading of the fix of [record-2](record-2-repeated-deletion-needs-no-majority.md), and then shown on real processes. Kind: wrong answer.
- **Promise.** In a group, a deletion is reported as complete only once a majority of the clusters holds it (catalog.md).
- **Trigger.** A group's leader is cut off from the other members, but not from a follower outside the group. Within its lease it applies a deletion, and a client repeats that request on this follower.
- **Cause.** The follower mirrors the deletion, and the leader vouches for that catalog. The follower does not count towards the majority, and does not learn whether one exists.
- **Fix.** A leader vouches for its catalog only up to a time whose changes a majority of its group holds, counting the reader (`FollowerCatalogs.limitFreshness`). That also covers
  a member of a group of five. A follower waits for a second confirmation after it has found nothing, because its catalog can be newer than the first one.
- **Cost.** None for a member of a group of three. For other followers, the catalog's staleness rises by a member's round trip after each change. A deletion that finds nothing
  takes one more round trip on a follower.
- **Rejected.** Vouching only while the majority holds the latest change starves a follower while changes keep coming. A 403 for every deletion that finds nothing would also
  refuse wildcard deletions of the follower's own indices.
- **Test.** `CatalogMergeTest.leaderVouchesOnlyForChangesThatAMajorityHoldsWithTheReader`
- **Script.** `system-tests/cases/catalog/record_6_outside_follower_reports_unconfirmed_deletion.py`
