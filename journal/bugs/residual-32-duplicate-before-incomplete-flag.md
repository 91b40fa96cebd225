# residual-32: after a switchover, a lagging node can show both copies of a retried event without `incomplete`

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The former leader commits a create after the switchover, and its retry is stored on the new leader. A search copy's node
  has a lagging catalog.
- **Cause.** The leader flags the index just before it imports that tail, so the copy can have the event before its node has the flag.
- **Remains from** [history-10](history-10-duplicate-after-switchover.md).
