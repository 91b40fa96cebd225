# residual-28: a generation that retention has deleted can return after a partial follower's promotion

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** Without a group, a follower that skips an index is promoted, and its retention deletes a generation. A lagging member that
  still has the generation then reports.
- **Cause.** A partial leader adopts every index that it lacks and has no tombstone for, and its retention leaves tombstones only for plain
  indices.
- **Remains from** [catalogcheck-6](catalogcheck-6-expired-index-returns-without-policy.md).
