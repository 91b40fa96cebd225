# catalogcheck-3: a delete in a follower's local index removes a document of the leader's unrelated index

Status: open

- **Found by** a model tester of the fixes for catalog-2 and catalog-4. 034bf420 has the bug too.
- **Kind.** Lost data. Trigger: a local index with a name that the leader also uses, and a failover, without a group.
- **Promise.** An acknowledged write that no user deleted survives a failover.
- **How it shows.** East writes and deletes the ids 0 to 4 in its local `orders`. Afterwards home creates its own `orders` with those ids. After east's
  promotion and home's return, home's 5 documents are in no index and no conflict entry.
- **Cause.** The two indices are joined by origin, and a follower's own branch orders above its leader's, whatever the real order was. A delete
  of the later branch removes the document and suppresses its conflict entry. In a group, the deletes of a joiner have no effect.
- **Suggested fix, untested.** Give the deletes that a follower logged in its own branch no effect on another index, or adopt the former leader's
  index as `NAME-recovered-...` if the other one was local.
- **Same mistake.** A delete in an unfollowed copy removes the version that the leader wrote later under that id, also without a conflict entry.
- **Script.** `system-tests/cases/catalog/catalogcheck_3_local_delete_removes_leader_document.py`
