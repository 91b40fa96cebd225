# catalogcheck-4: the short policy of an unfollowed copy deletes the former leader's documents

Status: fixed

- **Found by** a model tester of the retention fixes.
- **Kind.** Lost data. Trigger: `unfollow` and a failover, without a group.
- **Promise.** No promotion, mirroring or merge shortens the life of data unless a user asked for that for this data.
- **How it shows.** `orders` has a policy of 365 d. East unfollows it and gives its copy one of 30 s, and home keeps writing. After east's promotion
  and home's return, the short policy deletes home's documents in both regions. The generations of an unfollowed stream are lost in the same way.
- **Cause.** Both copies have one UUID, so `IndexAdoption.mergeSharedIndices` handles them, and `MergedRetention` protects only adopted indices.
- **Fix.** `IndexAdoption.mergeUnfollowedCopy` gives a shared index or generation the longer policy if only one side has unfollowed it.
- **Same mistake.** That covers the offer to a group too.
- **Cost.** A user who wants the shorter policy for both sides' documents sets it again after the merge.
- **Test.** `LocalIndexTest.shortPolicyOfAnUnfollowedCopySparesTheFormerLeadersDocuments` and `unfollowedIndexKeepsItsLongerPolicy`.
