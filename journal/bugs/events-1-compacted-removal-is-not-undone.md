# events-1: two restores lose both copies of a retried event once its removal is compacted

Status: suspected

- **Kind.** Lost data. Found by a model's reading of its own fix, and not reproduced.
- **Conditions.** Those of journal-1. In addition the follower has compacted the removal while it still lacks the later copy, or its catalog lacks the later generation,
  or the removal was logged below feature level 3.
- **Cause.** A removal is undone from the log that holds it. A restored cluster may still have the source, but its marks are covered, so it sends nothing. An absent
  generation counts as deleted.
- **Evidence.** At commit 2a01e384, under the unrelated mutant "a condition does not wait for the tail", seed 4950 lost an event whose only remaining write is its create. That fits a
  later copy that was lost with its whole generation, but it was not traced, and the seed passes without the mutant. `DocumentChecker` has no exemption for this.
- **Possible fix, untested.** Let the leader ask each holder for the records of the removals that it cannot undo, before that holder follows.
- **Remains from** [journal-1](journal-1-two-restores-lose-retried-event.md).
