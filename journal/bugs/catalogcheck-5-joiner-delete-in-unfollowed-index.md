# catalogcheck-5: when a group forms, the deletes in an unfollowed copy remove the leader's later documents

Status: fixed

- **Found by** a model tester of the fix for catalog-2.
- **Kind.** Lost data. Trigger: `unfollow`, and then a failover group. It needs no fault.
- **Promise.** The documents that a cluster took before it joined a group are stored as new writes, and its deletes have no effect.
- **How it shows.** East unfollows `orders` and deletes 5 ids. Home writes those ids afterwards. Once the regions form a group, home's documents are
  in no index and no conflict entry. A delete that answered 404 has the same effect.
- **Cause.** By reading: the leader has the offered UUID, so `CatalogAdoption.updateTailSources` adds an ordinary tail source, without `joined`.
  East's own branch orders above the leader's, so its deletes win whatever the real order was.
- **Fix.** The leader marks the member's tail of an offered, unfollowed index as a joiner's, so its documents become new writes and its deletes have no effect.
- **Not covered.** An index from before feature level 3 is sent whole (catalog-2), and its old versions must not become new writes, so it is still
  joined by origin. So is a tail whose leader fails after the member has mirrored the catalog and before the merge ends.
- **Cost.** None.
- **Test.** `LocalIndexTest.unfollowedIndexKeepsItsLongerPolicy`, in its case with a group.
