# tombstone-1: a second deletion of a stream voids the tombstone of an earlier epoch

Status: fixed

- **Found by** a model that read the fix of [recheck-1](recheck-1-local-deletion-drops-leader-index.md). A protocol test shows it. 034bf420 has no `min_epoch`.
- **How it shows.** Home deletes a stream that east skips, and west misses that. East is promoted, and creates and deletes a stream of that name. It then adopts west's copy.
- **Cause.** A name had one tombstone. The second spares earlier epochs, and replaced the first, both at the deletion and at a merge.
- **Fix.** `ReplacedTombstones` keeps the earlier one under a key of its epoch, from feature level 3 on.
- **Cost.** At most one more record per name and epoch.
- **Test.** `TombstoneScopeTest.secondDeletionKeepsTheTombstoneOfAnEarlierEpoch`.
