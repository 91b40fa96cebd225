# residual-36: a restored cluster never joins a leader that it reaches with a restricted certificate or that runs 034bf420

Status: fixed

- **Kind.** Hang. Found by a model's reading of the fixed bugs. It was shown on real processes with a restricted certificate, and not run with a leader of 034bf420.
- **Conditions.** The joiner got `mark_restored`, so its epoch is above the leader's, and it has an index of its own.
- **Cause.** It stays joining until the leader begins a higher epoch. A leader begins none for a restricted certificate, whose holder could otherwise
  make its reads `incomplete` at will. A leader of 034bf420 begins one once it is upgraded.
- **Fixed part.** A joiner without indices takes the leader's lower epoch (`LeaderDiscoveryTest.unlistedJoinerTakesALowerEpochUnlessItHasAnIndex`).
- **Why the rest stays.** With a lower epoch, the later writes of its local indices would order before their earlier ones.
- **Failed attempt.** `completesJoin` let a joiner with indices take the lower epoch too. It then followed, but a read of its own index with the token of an
  earlier acknowledged write failed.
- **Script.** `system-tests/cases/security/residual_36_restored_partner_never_joins.py`
- **Fix.** The wait is no longer silent. The joiner records that the leader ignores it (`is_join_blocked`), and the health check `following` names the indices that keep it from joining.
  They stay writable and their tokens valid. It follows once they are deleted, or once the leader's epoch is the higher one.
- **Remains from** [journal-27](journal-27-restored-cluster-cannot-join.md).
