# residual-37: after a failover, a leader without indices cannot join another cluster while it shares its lineage

Status: dismissed

- **Found by** a model's reading of the fix of [catalog-11](catalog-11-follower-cannot-follow-again.md).
- **Suspicion.** A leader past epoch 1 that has no index cannot join another cluster while a member shares its lineage.
- **Evidence.** It is the documented refusal for any leader with followers: a 400 that names them. Such a leader holds the templates, policies, credentials
  and tombstones that its members rely on, with or without indices. It joins once those members have left, or once their seeds are removed and
  `accept_loss` is called. `MembershipWithoutGroupTest.emptyFormerSuccessorJoinsAnotherClusterOnceItsMembersAreGivenUp` shows both the refusal and the join.
