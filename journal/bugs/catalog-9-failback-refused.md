# catalog-9: after the promotion of a follower that once skipped an index, every failback is refused

Status: fixed

- **Found by** a model tester of the catalog across regions, at 034bf420.
- **How it showed.** East followed only `ev-*`, and home created and deleted `scratch`. After a failover, home followed everything without lag, but each
  `promote` got 503.
- **Cause.** A promoted follower kept `catalog.partial` unless it had a group, every follower copied the flag, and `Controller.isBehind` refused a
  partial successor.
- **Fix.** Any leader clears `partial` once it has merged a whole member. `isBehind` reads the new `skips_indices`, which a follower does not inherit
  unless its certificate limits its scope.
- **Same mistake.** A follower stayed partial after the leader had deleted the skipped index. A switchover now fetches a snapshot before it decides, which
  also repairs stored catalogs. The 503 names skipped indices as a cause.
- **Rejected.** A snapshot at each deletion of a skipped index: retention deletes hundreds an hour, and reads are stale during each snapshot.
- **Cost.** One catalog snapshot for each switchover to a follower that skips an index.
- **Test.** `LocalIndexTest.leaderAdoptsWhatItSkippedAndIsWholeAfterwards`, `followerOfAPartialLeaderIsNotBehind` and
  `promotionFindsThatTheLeaderHasDeletedTheSkippedIndex`.
