# residual-7: during an upgrade, an old controller still deletes by `1M`, by an invalid `delete` action or despite a null policy name

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A controller of an earlier release leads Raft. A policy has a `min_age` in `M` or a `delete` action with an invalid value,
  or an index is created with a null `index.lifecycle.name`.
- **Cause.** The old controller accepts and applies such policies, and ignores `CreateIndex.reset_settings`.
- **Remains from** [operator-1](operator-1-month-read-as-minute.md), [operator-2](operator-2-delete-action-value-ignored.md), [input-1](input-1-null-setting-keeps-policy.md).
