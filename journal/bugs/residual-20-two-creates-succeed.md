# residual-20: two creates of one id in a plain index both get 201 across a failover

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A cut-off leader acknowledges a create, and its successor acknowledges another before the merge. The earlier document goes
  to `convoy-conflicts`.
- **Cause.** A create of an absent id does not wait for the outstanding tail, since that would stop every such producer while a region is
  dark.
- **Remains from** [merge-8](merge-8-two-conditional-writes.md).
