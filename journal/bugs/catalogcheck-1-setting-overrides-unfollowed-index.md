# catalogcheck-1: a merge gives an unfollowed index the former leader's shorter policy

Status: open

- **Found by** a model tester of the retention fixes.
- **Kind.** Lost data. Trigger: `unfollow` and a failover, without a group.
- **Promise.** No promotion, mirroring or merge shortens the life of data unless a user asked for that for this data.
- **How it shows.** Home sets `index.lifecycle.name` of `orders` to a short policy. East unfollows `orders`, sets a policy of 365 d and writes.
  After east's promotion and home's return, `orders` has the short policy, which deletes east's documents. The same happens if home sets its
  policy only after the unfollow.
- **Cause.** An unfollowed index keeps its UUID. A follower's own change has no record, and `CatalogMirror` drops the mirrored origin of a
  skipped index's setting. Home's change is therefore the later one, and `ChangeMerger.mergeAsExtension` takes it as a choice for all documents.
- **Suggested fix, untested.** Treat an index that entered the catalog after the source's marks like one with unknown merged documents: the
  longer policy holds.
- **Same mistake.** By reading: the generations of an unfollowed stream, and every other setting that east changed.
- **Script.** `system-tests/cases/catalog/catalogcheck_1_setting_overrides_unfollowed_index.py`
