# tombstone-3: a deleted stream returns if the promoted follower cannot tell which names it skipped

Status: suspected

- **Kind.** Wrong answer. Found by the model that fixed [regioncheck-2](regioncheck-2-deleted-stream-returns.md), by reading, and not reproduced.
- **Conditions.** Those of regioncheck-2, and one of: a limited certificate, a leader whose own catalog is partial, more than 64 skipped names that the
  patterns select, or a last catalog snapshot from before feature level 3.
- **Cause.** `FollowedNames.mayHaveSkipped` then holds for every name, so the tombstone spares the former leader's stream. That is deliberate: the
  follower may never have had that stream, and its deletion would lose data.
