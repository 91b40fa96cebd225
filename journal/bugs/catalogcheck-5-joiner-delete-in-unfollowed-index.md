# catalogcheck-5: when a group forms, the deletes in an unfollowed copy remove the leader's later documents

Status: open

- **Found by** a model tester of the fix for catalog-2.
- **Kind.** Lost data. Trigger: `unfollow`, and then a failover group. It needs no fault.
- **Promise.** The documents that a cluster took before it joined a group are stored as new writes, and its deletes have no effect.
- **How it shows.** East unfollows `orders` and deletes 5 ids. Home writes those ids afterwards. Once the regions form a group, home's documents are
  in no index and no conflict entry. A delete that answered 404 has the same effect.
- **Cause.** By reading: the leader has the offered UUID, so `CatalogAdoption.updateTailSources` adds an ordinary tail source, without `joined`.
  East's own branch orders above the leader's, so its deletes win whatever the real order was.
- **Suggested fix, untested.** Give the deletes of a follower's own branch no effect on versions that it had not seen, or record those as conflicts.
- **Same mistake.** catalogcheck-3.
- **Script.** `system-tests/cases/catalog/catalogcheck_5_joiner_delete_in_unfollowed_index.py`
