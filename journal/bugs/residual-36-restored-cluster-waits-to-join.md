# residual-36: a restored cluster never joins a leader that it reaches with a restricted certificate or that runs 034bf420

Status: suspected

- **Kind.** Hang. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The joiner got `mark_restored`, so its epoch is above the leader's.
- **Cause.** It stays joining until the leader begins a higher epoch, and such a leader begins none.
- **Remains from** [journal-27](journal-27-restored-cluster-cannot-join.md).
