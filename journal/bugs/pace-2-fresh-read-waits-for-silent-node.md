# pace-2: while a node is silent, searches with `max_staleness=0` take over 5 s

Status: fixed

- **Found by** a model tester of the latest fixes, on real processes. Kind: availability; the answers were right. Trigger: one paused node. Release 0.4.0 has it too.
- **How it showed.** Long after health had omitted the node, about half of the searches of a 6-shard index on three nodes took 5.2 to 6.0 s. With the node killed they took 0.3 s.
- **Cause.** At first every live copy is too stale, so the read fails over to the silent node. The promise dates from the request's arrival, and a coordinator's retry adds the elapsed time to the permitted staleness.
  The hedge did not. It repeated the bound of its attempt, a few milliseconds that a copy rarely meets, until the connection's timeout of 5 s let the coordinator retry.
- **Fix.** Each hedge adds the time since the stalled request was sent. That is at most the time since the bound was computed, so the promise is the same.
- **Rejected.** *No failover to a node that is not alive* leaves the delay in the seconds before the node counts as dead, and on a node that only this coordinator cannot reach.
- **Tests.** `ReadCoordinatorTest.hedgeAcceptsALaggingCopyOnceItIsFreshAsOfTheRequest`, and `system-tests/cases/search/pace_2_fresh_read_waits_for_silent_node.py`
