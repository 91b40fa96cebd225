# identity-1: a successor merges two indices that its predecessor had under two names, and loses a write

Status: fixed

- **Found by** the simulator, with seed 90001409 of `--local` at 43a9ebe2, and shown on real processes. Kind: lost data.
- **Trigger.** A leader has one index as `NAME` and another as `NAME-recovered-...`. It puts an id in one and deletes that id in the other. Its successor
  has not mirrored the rename, so both are called `NAME` there.
- **How it shows.** The put is in no index and no conflict entry, and reads are complete.
- **Cause.** `IndexMerges.isMergeable` inferred from marks and flags whether one branch could have written to both indices, and ignored the direct evidence
  that the reporting member listed both. The join then compared the sequence numbers of two different logs.
- **Fix.** Two indices that a member has under different names are never merged (`IndexMerges.areSeparateIn`). If another member's report has already made
  one of them hidden, `UnfollowedCopies.needsRelease` gives it a recovered name before the member's tails arrive. That applied only to unfollowed copies before.
- **Cost.** The indices keep two names, and which of them is `NAME` depends on the leader. If the join had already run, which needs a group or `accept_loss`,
  `NAME*` returns the joined documents twice.
- **Rejected.** Limiting the deletes of such a join to the versions that their copy had seen. Two puts of one id would still displace each other,
  although clients wrote them to different names.
- **Test.** `SeparateIndicesTest`, and `system-tests/cases/catalog/identity_1_merge_of_separate_indices_loses_write.py`
