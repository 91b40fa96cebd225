# residual-7: an upgraded node passes `1M`, an invalid `delete` action or a null policy name to an old controller, which deletes data

Status: fixed

- **Found by** a model's reading of the fixed bugs, and then shown on real processes. Kind: lost data. Trigger: a rolling upgrade.
- **How it showed.** While a controller of 034bf420 led Raft, an upgraded node answered 200 to both policies. An index that it created with a null
  `index.lifecycle.name` was deleted by its template's policy.
- **Cause.** The fixes of [operator-1](operator-1-month-read-as-minute.md), [operator-2](operator-2-delete-action-value-ignored.md) and
  [input-1](input-1-null-setting-keeps-policy.md) ran only in the controller.
- **Fix.** Below feature level 3, `RetentionCommandValidator` refuses these requests on the submitting node.
- **Same mistake.** An old controller still applies such a policy if it was stored earlier or put through an old node, and ignores a null in a template.
  That is [residual-9](residual-9-fixes-wait-for-upgrade.md).
- **Cost.** Until the level rises, a creation whose null would remove a template's policy gets 400.
- **Script.** residual_7_old_controller_applies_ambiguous_policy.py (deleted)

Since 0.4.0, a node refuses every peer below feature level 3, so this cannot occur, and the fix and its tests are [deleted](../upgrades.md#deleting-the-levels-below-3). `UpgradeWithStop` tests the refusal.
