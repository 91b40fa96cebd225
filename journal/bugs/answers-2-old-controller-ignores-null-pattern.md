# answers-2: an old controller ignores a null for `index.lifecycle.*`, and the template's policy deletes the index

Status: fixed

- **Found by** a model tester of the fix of [residual-7](residual-7-old-controller-applies-ambiguous-policy.md). Kind: lost data. Trigger: a rolling upgrade.
- **How it shows.** While a controller of 034bf420 leads Raft, an upgraded node creates an index with a null `index.lifecycle` or `index.lifecycle.*`.
  The request gets 200, and the template's policy deletes the index. An upgraded cluster answers 400.
- **Cause.** `RetentionCommandValidator` knew only the key `index.lifecycle.name`. The check for unknown null keys ran only in the controller.
- **Fix.** Below feature level 3, the submitting node runs that check too.
- **Cost.** No cost.
- **Script.** answers_2_old_controller_ignores_null_pattern.py (deleted)

Since 0.4.0, a node refuses every peer below feature level 3, so this cannot occur, and the fix and its tests are [deleted](../upgrades.md#deleting-the-levels-below-3). `UpgradeWithStop` tests the refusal.
