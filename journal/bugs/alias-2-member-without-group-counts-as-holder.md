# alias-2: a member that lacks the group setting counts as the holder of a change to an index that it skips

Status: open

- **Found by** a model, by reading, while it traced [alias-1](alias-1-checker-counts-follower-without-the-target.md). The [independent check](../promises.md) reproduced it on real processes, in 3 of 3 runs. Kind: a lost change of an alias or an index setting.
- **Sequence.** The leader has got `PUT /_failover/group`, and one member has not. That member still skips an index, because of its patterns or a local index of that name.
  `FollowerCatalogs.isHeldByMajority` counts its marks, so a change of that index is acknowledged. The leader is then lost for good before the third cluster has mirrored the change.
- **Cause.** The marks of a partial follower cover changes whose values it does not keep: the settings of a skipped index, and at its promotion the alias members whose names it uses.
- **Why it is rare.** A member with the setting follows every index, and offers its local ones at once.
- **A fix** needs a field in `CatalogRequest` that says whether the reader itself skips an index. `skips_indices` will not do: a follower inherits it from a partial leader, which would then get no majority.
- **Script.** `system-tests/cases/catalog/alias_2_member_without_group_counts_as_holder.py`, with an index setting. It passes if every member has the group first.
