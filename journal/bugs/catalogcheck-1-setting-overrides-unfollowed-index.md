# catalogcheck-1: a merge gives an unfollowed index the former leader's shorter policy

Status: fixed

- **Found by** a model tester of the retention fixes.
- **Kind.** Lost data. Trigger: `unfollow` and a failover, without a group.
- **Promise.** No promotion, mirroring or merge shortens the life of data unless a user asked for that for this data.
- **How it shows.** Home sets `index.lifecycle.name` of `orders` to a short policy. East unfollows `orders`, sets a policy of 365 d and writes.
  After east's promotion and home's return, `orders` has the short policy, which deletes east's documents. The same happens if home sets its
  policy only after the unfollow.
- **Cause.** An unfollowed index keeps its UUID. A follower's own change has no record, and `CatalogMirror` drops the mirrored origin of a
  skipped index's setting. Home's change is therefore the later one, and `ChangeMerger.mergeAsExtension` takes it as a choice for all documents.
- **Fix.** `ChangeMerger.mergeAsExtension` keeps the longer policy if only this side has unfollowed the index.
- **Same mistake.** catalogcheck-4 has the other directions. The former leader's other recorded settings still replace those of the unfollowed copy.
- **Cost.** None.
- **Test.** `LocalIndexTest.unfollowedIndexKeepsItsLongerPolicy`.
