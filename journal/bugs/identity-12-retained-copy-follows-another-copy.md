# identity-12: a follower's deleted copy becomes visible as another copy of its index

Status: fixed

- **Found by** the simulator, with seed 111000430 of `--reunions` at 7c4828c5. It was not run on real processes. Kind: stall, and a follower that holds deleted documents in a visible index.
- **Trigger.** A former leader retains a deleted index while its leader awaits a third catalog ([probe-2](probe-2-switchover-releases-retained-copies.md)). That catalog has an unfollowed copy of the index.
- **Cause.** `CatalogMirror` replaced a retained index by another copy of its UUID only in a snapshot. In a delta it revived the files, which no leader would merge, so the shard never followed.
- **Fix.** It compares the indices of a delta too. No cost.
- **Test.** `RetainedDeletionsOnFollowerTest.unfollowedCopyThatTheLeaderAdoptsLaterReplacesTheRetainedOne`
