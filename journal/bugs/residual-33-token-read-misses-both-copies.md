# residual-33: a `min_checkpoint` read that overlaps a merge can miss both copies of a retried event

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The event's replay and the whole merge happen between the snapshots of two shards of one read.
- **Cause.** One snapshot precedes the replay, and the other follows the removal of the first copy. The token names only the removed copy's
  shard.
- **Remains from** [merge-2](merge-2-token-of-removed-duplicate.md).
