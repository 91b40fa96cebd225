# residual-30: a retry with another `@timestamp` can stay beside its first attempt after a merge

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** Two leaders store the attempts in different generations, and a still later leader updates the first before the merge. Or a
  merge shrinks a retry window that 034bf420 had widened.
- **Cause.** A live document of an earlier generation supersedes only a copy with its `@timestamp`. A window of 034bf420 lacks
  `adopted_uuids`, and outside the window the id alone does not match.
- **Remains from** [history-9](history-9-repeated-delete-removes-new-event.md), [merge-1](merge-1-stale-retry-window.md).
