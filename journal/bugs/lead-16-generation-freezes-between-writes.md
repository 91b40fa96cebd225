# lead-16: a generation freezes although it takes writes

Status: fixed

- **Found by** a model tester of following and failover, and reproduced by another. Kind: broken promise.
- **Promise.** `freeze_delay` is "how long a generation takes no write before it is frozen" (configuration.md).
- **How it shows.** With a delay of 5 s, a generation that takes two updates a second freezes every 5 s, and the next update waits for the unfreeze.
- **Cause.** `Freezer` counted from the rollover or the last unfreeze.
- **Fix.** It also counts from the last sample in which a rolled-over generation grew. A generation outside the retry window still freezes early, unless it grew more than 10 s after its rollover.
- **Cost.** The records of a merge count as writes too. The times are in the Raft leader's memory, so a generation can freeze once too early after a change of that leader.
- **Test.** `FreezesTest`.
- **Script.** `system-tests/cases/merge/lead_16_generation_freezes_between_writes.py`
