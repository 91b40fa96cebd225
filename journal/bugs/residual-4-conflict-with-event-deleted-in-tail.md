# residual-4: during a merge, a create can get 409 from an event that a tombstone in another generation then removes

Status: suspected

- **Kind.** Lost data. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** After a failover, the event is in a generation that imported nothing, and another generation's tail has a tombstone that
  removes it. A create of that id arrives between the import and the removal.
- **Cause.** `WriteAdmission` holds back a conflict only in a shard that has an import of its own.
- **Remains from** [mergecheck-1](mergecheck-1-conflict-with-removed-duplicate.md).
