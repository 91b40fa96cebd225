# residual-36: a restored cluster never joins a leader that it reaches with a restricted certificate or that runs 034bf420

Status: suspected

- **Kind.** Hang. Found by a model's reading of the fixed bugs. `LeaderDiscoveryTest` shows it in the real classes; it was not run on processes.
- **Conditions.** The joiner got `mark_restored`, so its epoch is above the leader's, and it has an index of its own.
- **Cause.** It stays joining until the leader begins a higher epoch. A leader begins none for a restricted certificate, whose holder could otherwise
  make its reads `incomplete` at will. A leader of 034bf420 begins one once it is upgraded.
- **Fixed part.** A joiner without indices takes the leader's lower epoch (`LeaderDiscoveryTest.unlistedJoinerTakesALowerEpochUnlessItHasAnIndex`).
- **Why the rest stays.** With a lower epoch, the later writes of its local indices would order before their earlier ones.
- **How to avoid it.** Delete the joiner's indices, or switch the leader over until its epoch is the higher one.
- **Remains from** [journal-27](journal-27-restored-cluster-cannot-join.md).
