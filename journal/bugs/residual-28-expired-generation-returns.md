# residual-28: a generation that retention has deleted can return after a partial follower's promotion

Status: fixed

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** Without a group, a follower that skips an index is promoted, and its retention deletes a generation. A lagging member that
  still has the generation then reports.
- **Cause.** A partial leader adopts every index that it lacks and has no tombstone for, and its retention leaves tombstones only for plain
  indices.
- **Remains from** [catalogcheck-6](catalogcheck-6-expired-index-returns-without-policy.md).
- **Fix.** A stream records, for each of 16 branches, the origin of the latest generation that retention has deleted
  (`ExpiredGenerations`). A leader does not adopt a generation up to that origin, and a follower drops it.
- **Same mistake.** The record is mirrored, so it also covers a generation that expired before the promotion.
- **Rejected.** A tombstone per generation grows without a bound. The marks cannot tell a skipped generation from an expired one.
- **Test.** `LocalIndexTest.partialLeaderDoesNotAdoptAnExpiredGeneration`.
- **Cost.** The catalog holds up to 16 more origins for each stream.
