# catalog-4: merging a follower's local index with the leader's index of that name drops the losing versions

Status: fixed

- **Found by** a model tester of the catalog across regions, at 034bf420.
- **How it showed.** East followed only `ev-*`, and both regions had an index `orders` with ids 0-9. After a failover and the merge, 10 of 20 versions
  were kept nowhere.
- **Cause.** East's local index logged under home's branch (catalog-2), so each index's marks claimed the other's versions.
- **Fix.** An index that was local is never merged by origin: the adopted one gets a recovered name. `IndexInfo.was_local` marks it, and for earlier
  releases `created_outside_catalog` without `uses_local_incarnations`.
- **First attempt.** It merged local indices that had branches of their own. Their deletes then removed the leader's documents (catalogcheck-3).
- **Same mistake.** The shared marks also satisfied the other index's `min_checkpoint` tokens, which only a merge allowed. A joiner's index is stored
  as new writes, and so compares no origins. Versions that an earlier merge has dropped are not recovered.
- **Rejected.** Merging old indices by comparing sources: the target would log the other index's mark for the shared branch, which then hides a third
  cluster's tail of that branch.
- **Cost.** A local index and its namesake stay two indices.
- **Test.** `LocalIndexTest.localIndexIsNotMergedWithTheFormerLeadersIndexOfItsName`.
