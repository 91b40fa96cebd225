# leasecheck-2: repeated steps of one wall clock block the failover

Status: fixed

- **Found by** a model tester of the catalog lease. The first fix of journal-15 caused it; no release had it.
- **How it showed.** Home was killed while the clock of east's controller gained 1 s every 10 s, and no region took writes for 71 s. Steps
  on home's Raft leader held back every change of the catalog.
- **Cause.** Each step counted as a suspension, which ended the `LeaderSession`. The next session assumed that its 15 s grant and all
  catalog leases had just been renewed.
- **Fix.** The session continues. It discards only what it holds: grants, votes, the confirmation of its leadership and the freshness of its
  mirror. A clock that stood still only lengthens what it has granted, and its timers.
- **Same mistake.** The election timer, the wait after a boot, promotions and the announcement of an epoch also keep running.
- **Cost.** None.
- **Tests.** `FailoverAgentTest.suspectedSuspensionsDiscardTheHeldLeaseAndDelayNoElection`, and
  `system-tests/cases/replication/leasecheck_2_clock_steps_block_failover.py`, since only a preloaded library can step the clock of a
  server.
