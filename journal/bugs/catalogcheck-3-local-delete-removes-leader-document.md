# catalogcheck-3: a delete in a follower's local index removes a document of the leader's unrelated index

Status: fixed

- **Found by** a model tester of the fixes for catalog-2 and catalog-4. 034bf420 has the bug too.
- **Kind.** Lost data. Trigger: a local index with a name that the leader also uses, and a failover, without a group.
- **Promise.** An acknowledged write that no user deleted survives a failover.
- **How it shows.** East writes and deletes the ids 0 to 4 in its local `orders`. Afterwards home creates its own `orders` with those ids. After east's
  promotion and home's return, home's 5 documents are in no index and no conflict entry.
- **Cause.** The two indices are joined by origin, and a follower's own branch orders above its leader's, whatever the real order was. A delete
  of the later branch removes the document and suppresses its conflict entry. In a group, the deletes of a joiner have no effect.
- **Fix.** An index with `was_local` is never merged, so the former leader's index gets a recovered name.
- **Same mistake.** catalogcheck-5 covers an unfollowed copy that is offered to a group. After a promotion, a delete in an unfollowed copy still removes
  the version that the former leader wrote under that id: both are one index, and the join orders its operations by origin.
- **Cost.** A local index and the leader's index of its name are no longer joined by id.
- **Test.** `LocalIndexTest.localIndexIsNotMergedWithTheFormerLeadersIndexOfItsName`.
