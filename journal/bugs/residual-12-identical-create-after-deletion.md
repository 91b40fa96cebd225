# residual-12: after a failover, a create that repeats a deleted event byte for byte gets 409, and the event stays deleted

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A cut-off leader acknowledges the deletion of an event. Before its tail is merged, a client sends the same id and source
  to the new leader.
- **Cause.** Nothing in the request tells this create from a retry of the first one. The 409 logs nothing, so the merge applies the
  deletion.
- **Remains from** [history-5](history-5-create-after-deleted-event-lost.md).
