# rejoin-1: a follower that skips a recovered index reports reads of the split name as complete

Status: open

- **Found by** a model tester of the fixes of merges, on real processes. Kind: wrong answer. Trigger: a failover without a group, and an auto-follow pattern that does not end in `*`.
- **Promise.** A read with `max_staleness=0` or a token has the acknowledged write, or gets 503 (search.md). A read of a split name is `incomplete` (catalog.md).
- **How it shows.** `west` follows `*-orders`. Home and its successor both create `eu-orders`, with different shard counts. The successor answers 503 after the merge.
  `west` answers 200 without home's document, also with its token, and is green. With the pattern `*-orders*` it answers 503.
- **Cause, by reading.** `AutoFollowPattern.createMatcher` tests the recovered name, so the follower skips that index. `SplitNames` and `MinCheckpoint.findOmittedName` see only the indices that their cluster has.
  The fix of [known-20](known-20-complete-read-lacks-recovered-index.md) therefore has no effect there.
- **Suggested fix.** Match a pattern against `Names.getOriginalName`, as `AccessPatterns.grantsName` does. Exclusions need the same rule, and so do the stored patterns of a partial catalog.
- **Same mistake, by reading.** An exclusion such as `*-private` does not exclude `x-private-recovered-...`, so that index is copied. A follower with a restricted certificate gets no aliases, and so cannot see that an index hides one.
- **Script.** `system-tests/cases/catalog/rejoin_1_follower_omits_recovered_index.py`
