# catalogcheck-6: a promoted partial follower adopts an index that its retention has deleted, and keeps it for good

Status: fixed

- **Found by** a model tester of the fix for catalog-8. 034bf420 passes the script.
- **Kind.** Broken promise. Trigger: a follower that skips an index is promoted, without a group.
- **Promise.** Each index is deleted by its policy, and a deleted index does not return unless a later leader wrote in it.
- **How it shows.** East follows `orders` and skips `scratch`. After its promotion it gives `orders` a policy, which deletes the index. When home
  returns, `orders` is back with all its documents and without a policy.
- **Cause.** `IndexAdoption.isKnown` is false for every index on a partial leader, and retention leaves no tombstone. The adopted entry has home's settings.
- **Fix.** From feature level 3, a partial leader's retention leaves a tombstone for a plain index (catalog-3), so the leader does not adopt it again.
- **Not covered.** An expired generation of a stream can still return from a lagging member.
- **Cost.** About 100 bytes for each plain index that expires while the leader is partial.
- **Test.** `ExpiredPredecessorTest.partialLeaderDoesNotAdoptWhatItsOwnRetentionHasDeleted`.
