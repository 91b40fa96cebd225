# residual-21: during a merge, a conditional write can succeed on a copy of an event that was about to be removed

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** An event is in a former leader's tail and was replayed on the new leader. A conditional write reaches the imported copy
  before duplicates are removed, and then counts as the later version.
- **Cause.** The epoch is proven once the tail is imported, and only id checks wait for the removal.
- **Remains from** [mergecheck-1](mergecheck-1-conflict-with-removed-duplicate.md).
