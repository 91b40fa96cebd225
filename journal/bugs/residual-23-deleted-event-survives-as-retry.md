# residual-23: an event that was sent to two leaders survives the deletion of its earlier copy

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** Two leaders store one event in different generations. Before the duplicate is removed, a client deletes only the copy in
  the earlier generation.
- **Cause.** A tombstone supersedes no copy in a later generation, because it does not say whether that copy is a retry or a new event. The
  simulator's `DocumentChecker` expects this outcome. [mergecheck-3](mergecheck-3-deleted-replay-returns-after-restore.md) is the case after
  a restore.
- **Remains from** [history-8](history-8-older-deletion-removes-later-event.md).
