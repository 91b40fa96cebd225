# residual-37: after a failover, a leader without indices cannot join another cluster while it shares its lineage

Status: suspected

- **Kind.** Outage. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A leader past epoch 1 has no index, and another cluster is known to share its lineage. An auto-follow pattern gets 400,
  and in a new group it keeps leading.
- **Cause.** `Leadership.mayJoin` cannot tell it from the survivor of a forced promotion, which must keep its lineage when the group is put
  again.
- **Remains from** [catalog-11](catalog-11-follower-cannot-follow-again.md).
