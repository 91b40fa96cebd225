# catalog-3: an index that retention deleted overrides its successor of the same name in the merge

Status: fixed

- **Found by** a model tester of the catalog across regions, at 034bf420.
- **How it showed.** During a partition, home's retention deleted `stock` (30 documents), and a client created it again with new versions of 10
  ids. After east's promotion and the merge, the 30 expired documents were back and the 10 versions were kept nowhere.
- **Cause.** `IndexMerges.isMergeable` recognised a predecessor only by its tombstone, and retention leaves none. Both indices had one branch and
  counted from 0, so the old index's higher sequence numbers won, and its marks made the successor's versions count as seen.
- **Fix.** Two indices are not merged if one side's marks cover the other side's index, which it lacks. If that side is the member and its catalog
  is whole, `IndexAdoption.deleteExpiredPredecessors` also stores the missing tombstone. The pending deletion then frees the name, unless a later
  leader has written in the index; in that case the successor gets a recovered name.
- **The tombstone's origin** is the successor's if one epoch created both. Otherwise the time of the deletion is unknown, and the tombstone
  directly follows the index's creation, so that any write of a later branch keeps the index.
- **Same mistake.** A partial leader that has the successor, and adopts the predecessor from a lagging member, keeps both. `BranchPropertyTest` found two more
  ways to share a branch. A leader's marks may not cover what it expires, if it is partial or adopted the index from a partial member: from feature
  level 3 its retention then leaves a tombstone. And a leader may adopt and write to a concurrent index after its own expired: adopting a visible plain
  index now begins an incarnation. A pair that an earlier release has already merged is not separated.
- **Failed attempt.** Ordinary tombstones for expiries. Another leader applied one to its copy, and deleted a younger index that it had merged into that
  copy. A tombstone with `is_expiry` therefore deletes nothing, and both kinds wait for feature level 3. Below it, the two indices keep different names.
- **Rejected.** A tombstone for each index that retention deletes grows without a bound, and would not help stored catalogs.
- **Cost.** Writes to the name wait for the pending deletion. A partial member's successor gets a recovered name.
- **Test.** `ExpiredPredecessorTest` and `BranchPropertyTest`.
