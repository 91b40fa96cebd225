# leasecheck-2: repeated steps of one wall clock block the failover

Status: open

- **Found by** a model tester of the catalog lease. The fix of journal-15 caused it; 034bf420 takes over after 16 s under the same steps.
- **Kind.** Hang. Trigger: the wall clock of a Raft leader is stepped forward by more than 50 ms, more often than every 15 s.
- **Promise.** A follower takes over writes within a minute if the home region goes dark.
- **How it shows.** Home is killed while the clock of east's controller gains 1 s every 10 s. No region takes writes for the 71 s of the test.
  With a step every 3 s on home's Raft leader, `PUT /index` was answered only after the last step, 20 s later.
- **Cause.** `SuspensionDetector` takes each step for a suspension, which ends the `LeaderSession`. The next session has a new `OwnGrant`, which
  assumes that the 15 s grant was just renewed, so the cluster never votes. Its new `CatalogLeases` likewise starts the 4 s wait again.
- **Suggested fix, untested.** Within one Raft term, hand the grant's expiry and the `CatalogLeases` to the next session. A monotonic clock that
  stood still only lengthens what this controller has granted, so only the leases that it holds must be discarded.
- **Same mistake.** By reading: every timer that starts with a session, such as `ElectionTimer`, the wait after a boot, a manual promotion and
  the announcement of an epoch. A single step late in a failover adds up to 15 s.
- **Script.** `system-tests/cases/replication/leasecheck_2_clock_steps_block_failover.py`
