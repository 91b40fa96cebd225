# catalogcheck-2: an unfollowed copy of a deleted index overrides its successor in the merge

Status: open

- **Found by** a model tester of the fixes for catalog-2, catalog-3 and catalog-4.
- **Kind.** Lost data. Trigger: `unfollow`, a new index of that name on the leader, and a failover, without a group.
- **Promise.** A version that a merge displaces unseen goes to `convoy-conflicts`.
- **How it shows.** East unfollows `orders`. Home deletes `orders`, by request or by retention, and creates it again with the same 10 ids. After
  east's promotion and home's return, 5 ids have the deleted index's version, and the new versions are in no index and no conflict entry.
- **Cause.** Both indices hold home's branch from sequence number 0. The promotion gives the unfollowed index a new origin, so home's marks do not
  cover it and the tombstone does not follow it. `IndexMerges.isMergeable` then finds no shared branch.
- **Suggested fix, untested.** Record that an index was unfollowed, or keep its first origin, and adopt another index of its name as `NAME-recovered-...`.
- **Same mistake.** Not searched.
- **Script.** `system-tests/cases/catalog/catalogcheck_2_unfollowed_index_overrides_successor.py`
