# rejoin-1: a follower that skips a recovered index reports reads of the split name as complete

Status: fixed

- **Found by** a model tester of the fixes of merges, on real processes. Kind: wrong answer. Trigger: a failover without a group, and an auto-follow pattern that does not end in `*`.
- **Promise.** A read with `max_staleness=0` or a token has the acknowledged write, or gets 503 (search.md). A read of a split name is `incomplete` (catalog.md).
- **How it shows.** `west` follows `*-orders`. Home and its successor both create `eu-orders`, with different shard counts. The successor answers 503 after the merge.
  `west` answers 200 without home's document, also with its token, and is green. With the pattern `*-orders*` it answers 503.
- **Cause.** `AutoFollowPattern.createMatcher` tests the recovered name, so the follower skips that index. `SplitNames` and `MinCheckpoint.findOmittedName` see only the indices that their cluster has.
  The fix of [known-20](known-20-complete-read-lacks-recovered-index.md) therefore has no effect there.
- **Fix.** A pattern selects and excludes a recovered name by its original. `FollowedNames` still matches literally, since 0.4.0 stored its patterns with that meaning; it can only overstate what was skipped.
- **Cost.** A follower of `NAME` cannot exclude `NAME-recovered-...`. One that has already skipped such an index copies it with its next whole catalog, as after a change of its patterns.
- **Not covered.** A follower with a restricted certificate gets no aliases, and so cannot see that an index hides one.
- **Test.** `SplitNamesTest.followerOfANameFollowsItsRecoveredIndex`
- **Script.** `system-tests/cases/catalog/rejoin_1_follower_omits_recovered_index.py`
