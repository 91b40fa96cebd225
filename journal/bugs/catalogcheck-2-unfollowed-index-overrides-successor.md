# catalogcheck-2: an unfollowed copy of a deleted index overrides its successor in the merge

Status: fixed

- **Found by** a model tester of the fixes for catalog-2, catalog-3 and catalog-4.
- **Kind.** Lost data. Trigger: `unfollow`, a new index of that name on the leader, and a failover, without a group.
- **Promise.** A version that a merge displaces unseen goes to `convoy-conflicts`.
- **How it shows.** East unfollows `orders`. Home deletes `orders`, by request or by retention, and creates it again with the same 10 ids. After
  east's promotion and home's return, 5 ids have the deleted index's version, and the new versions are in no index and no conflict entry.
- **Cause.** Both indices hold home's branch from sequence number 0. The promotion gives the unfollowed index a new origin, so home's marks do not
  cover it and the tombstone does not follow it. `IndexMerges.isMergeable` then finds no shared branch.
- **Fix.** `unfollow` and the promotion of a local index set `IndexInfo.was_local`, and `IndexMerges.isMergeable` refuses such an index.
- **Same mistake.** `BranchPropertyTest` found this bug too, and the variants that catalog-3 lists.
- **Cost.** The two indices keep different names.
- **Test.** `LocalIndexTest.unfollowedIndexIsNotMergedWithItsSuccessor` and `BranchPropertyTest`.
