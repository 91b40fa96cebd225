# alias-2: a member that lacks the group setting counts as the holder of a change to an index that it skips

Status: fixed

- **Found by** a model, by reading, while it traced [alias-1](alias-1-checker-counts-follower-without-the-target.md). The [independent check](../promises.md) reproduced it on real processes, in 3 of 3 runs. Kind: a lost change of an alias or an index setting.
- **Sequence.** The leader has got `PUT /_failover/group`, and one member has not. That member still skips an index, because of its patterns or a local index of that name.
  `FollowerCatalogs.isHeldByMajority` counts its marks, so a change of that index is acknowledged. The leader is then lost for good before the third cluster has mirrored the change.
- **Cause.** The marks of a partial follower cover changes whose values it does not keep: the settings of a skipped index, and at its promotion the alias members whose names it uses.
- **Why it is rare.** A member with the setting follows every index, and offers its local ones at once.
- **Fix.** The leader counts a member's poll only if that member's failover messages have the same group, the poll arrived after the first of them, and it does not ask for a snapshot. A member that skips an index asks for one
  when it gets the group, and again when it offers its local indices.
- **Not built.** A field in `CatalogRequest` could say that the reader skips an index, but a follower of feature level 3 would not send it. It would also exclude a poll that is overtaken by the member's first message with the group, which still counts.
- **Cost.** Until a majority of the members has the group, changes get 503. Writes already need that majority.
- **Script.** `system-tests/cases/catalog/alias_2_member_without_group_counts_as_holder.py`, with an index setting. `CatalogMergeTest` has the three conditions.
