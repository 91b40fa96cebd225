# classifier-3: a repaired shard is quarantined again in every term

Status: dismissed

- **Found by** the simulator, with seeds 70035646 and 70096539 at 43a9ebe2. Kind: an error of the simulated operator.
- **How it showed.** Every copy of a follower's shard was damaged. The shard elected a shorter log, and began to fetch the rest from the leader cluster. A new epoch began before that ended, and
  the shard was quarantined, because its voters lacked operations that they had once held.
- **Cause.** That quarantine is correct. The simulated operator repeated `_repair` for ever, and never took the [runbook's](../../docs/damage.md#runbook) third step.
- **Change.** `DiskFaultInjector` sends `accept_data_loss` if the epoch has changed before the voters recovered. Both seeds then pass at that commit, with no lost write.
  Escalating after every failed repair was rejected: it would hide a plain repair that ought to succeed.
