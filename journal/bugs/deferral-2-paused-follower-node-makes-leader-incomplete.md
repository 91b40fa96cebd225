# deferral-2: without a group, one paused node of a follower makes the leader refuse reads with `max_staleness`

Status: fixed

- **Found by** a model tester of the fix of [overload-2](overload-2-overload-causes-election-storm.md). Kind: short outage, with no wrong answer. Trigger: a
  pause of the follower's Raft leader.
- **Promise.** The leader's reads are complete while every follower grants a read lease. failover.md names only a dark or unreachable follower as one that does not.
- **How it shows.** From 4.7 to 5 s into the pause, the leader's reads are `incomplete`, and `max_staleness=30s` and `_delete_by_query` get 503. That followed 3 of
  6 pauses, and 1 of 9 on 034bf420.
- **Cause.** The 5 s read lease lapses before the follower's new Raft leader renews it. A renewal that reaches the paused node takes the 2 s of
  `FailoverDriver.REQUEST_TIMEOUT`, and since overload-2 the election takes 1.5 to 4.4 s.
- **First fix.** While a renewal is unanswered, `LeaderClient` sends it to each other controller every 300 ms. The first answer counts, dated from the first request, and
  also redirects the catalog polls that wait for the paused node.
- **Second fix.** 60 pauses then showed no refusal, but an election that needs a second round can take 4.4 s. With `Capability.LONG_READ_LEASES` the lease lasts 8 s.
  The grantor's level decides, because an older controller waits only 5 s after a boot. A new controller waits 8 s at every level, since a restore can lower the level.
- **Cost.** A few small requests between regions while a Raft leader takes over 300 ms to answer. Without a group, a promotion beside a dark leader and the wait after a boot take 3 s longer.
- **Tests.** The script rarely meets a second round, so only `OwnGrantTest` shows the second fix. The first has `LeaderClientTest.hedgedRequestReachesTheSuccessorOfASilentLeader`
- **Script.** `system-tests/cases/controllers/deferral_2_paused_follower_node_makes_leader_incomplete.py`
