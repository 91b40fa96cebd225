# residual-42: an old follower keeps upgraded clusters from reporting the values that a merge could not index

Status: fixed

- **Found by** a model's review of [residual-9](residual-9-fixes-wait-for-upgrade.md), of which it is a part. Kind: wrong answer. Trigger: one failover during a rolling upgrade.
- **How it showed.** Home and east ran the new release, and west 0.4.0. After a failover from home to east, a complete search missed an acknowledged document, as in [known-19](known-19-conflicting-mappings-hide-document.md).
- **Cause.** That fix tested the feature level, which west held back although it takes no part in the merge.
- **Fix.** It needs only the nodes of the merging cluster. residual-9 has the reason, and every other capability.
- **Cost.** Below level 5, a merge that leaves a value unindexed, and a write to a split name, read the level of each node.
- **Script.** `system-tests/cases/operator/residual_42_old_follower_delays_local_fix.py`
