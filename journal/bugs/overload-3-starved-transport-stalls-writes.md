# overload-3: a region that searches overload takes over late, and acknowledges few writes

Status: fixed

- **Found by** one run of three regions of 60 nodes, with TLS and more searches than they could answer. Kind: stall. The promoted region acknowledged no write during the last 25 s of the load. A model tester then showed it on one machine.
- **How it showed.** On the fleet, one node's transport thread waited for a core for 0.8 of the time for nine minutes, and surveys listed the node as unreachable. On one machine, with 600 search clients and one core per follower,
  a takeover took 60 to 78 s instead of 22. With thread priorities, none came in 120 s, because the Raft leaders kept changing.
- **Causes.** Once a starved node's connections have timed out together, their handshakes queue for longer than the peers wait, and [none completes](../transport.md#a-reconnect-storm). Search threads multiply when they are starved,
  and the background work that they delay then competes with the promotion. The controller's and Raft's threads ranked below the write path.
- **Fix.** Handshakes run on their own thread, newest first, and back off. A lasting overload of searches is throttled to the threads that get half a core, and deferrable work waits for a takeover.
  [The journal](../takeover-under-load.md) has the options, the figures and the cost.
- **Not verified.** The fleet's run was not repeated, and the script uses no TLS.
- **Tests.** `SearchThrottleTest`, `PendingTakeoverTest`, `ThreadPrioritiesTest`, `HandshakeExecutorTest`, `TransportSecurityTest.verifiesCertificatesOutsideTheIoThreads`,
  `NettyTransportTest.backsOffFromFailedHandshakesUntilThePeerConnects` and `ImpairmentDetectorTest.busyNodeThatAFewNodesMissIsImpairedAlone`.
- **Script.** `system-tests/cases/overload/overload_3_searches_starve_writes.py`. It needs cores of its own, so it runs only with `CONVOY_IDLE_MACHINE=1`.
