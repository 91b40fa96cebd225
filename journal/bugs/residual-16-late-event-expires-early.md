# residual-16: an event that an isolated node takes after a rollover is deleted up to 4 s early

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The only voter of a write index is isolated, and the stream rolls over. With a `min_age` below 4 s, the generation can be
  deleted before the node acknowledges its last event.
- **Cause.** The node takes events until its catalog lease ends, and `min_age` counts from the rollover.
- **Remains from** [history-4](history-4-retention-deletes-isolated-generation.md).
