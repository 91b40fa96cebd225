# residual-29: a replay duplicates an event whose `@timestamp` was updated under an earlier release

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** An earlier release accepted the update, and the original create is replayed outside the retry window.
- **Cause.** There a create conflicts by id and timestamp, and the original timestamp is not stored.
- **Remains from** [journal-30](journal-30-updated-timestamp.md).
