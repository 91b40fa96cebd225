# tombstone-4: the repeated tombstone of a UUID keeps a member's catalog from being merged

Status: fixed

- **Found by** the simulator, with seed 165000044 of `--reunions` at b665f632. It was not run on real processes. Kind: stall, in which the member's tail is never merged.
- **Trigger.** That of [identity-10](identity-10-repeated-tombstone-blocks-merge.md), where the leader's later tombstone is of an unfollowed copy of the same index.
- **Cause.** A deletion also writes a tombstone of the index's UUID. A spared one of those is not retained, so each attempt of the adoption applied it again.
- **Fix.** It counts as applied if the name's tombstone is retained and the index still has that name. No cost.
- **Not covered.** An index that a merge has also renamed, while the member has another index of that new name.
- **Test.** `TombstoneScopeTest.repeatedMergeDoesNotRestartAVoidedDeletionOfAUuid`
