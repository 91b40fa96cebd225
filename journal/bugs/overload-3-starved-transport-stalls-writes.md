# overload-3: a region that searches overload can stop acknowledging writes

Status: suspected

- **Found by** one run of three regions of 60 nodes, with TLS and more searches than they could answer. Kind: stall. The promoted region acknowledged no write during the last 25 s of the load, and resumed after it.
- **Trace.** For nine minutes, from before the promotion, one node's transport thread ran on 0.08-0.16 cores and waited for a core for 0.77-0.88 of the time. A second node was similar. Surveys listed both as unreachable.
  The first logged `SSLProtocolException: Unexpected exception` throughout, which the JDK throws for a peer's plaintext alert during the handshake. Some of its elections took from the promotion until the load ended, so their tail recoveries failed with `not ready`.
- **Seen again** in the next run, after home's return from a partition: all four drivers fell to 1-6% of their rate for 5 s, and stayed at about a third. One node's transport thread waited for a core for 0.8-0.95 of the time.
  Four nodes whose probes of it timed out were impaired by `FAILED_LINK`, which added elections.
- **One cause, reproduced and fixed.** Once a starved node's connections have timed out together, their handshakes queue for longer than the peers wait, and [none completes](../transport.md#a-reconnect-storm). The node answered 5% of its requests
  for as long as the test ran. Handshakes now run on their own thread, newest first, and it recovers in about 25 s. Failed handshakes also back off, and a few peers that miss a busy node are not impaired.
- **Why it is still listed.** That reproduction has the transport alone. No whole region has been shown to keep acknowledging under such an overload, and a bulk still waits for a saturated primary.
  In the [fifth run on many machines](../where-the-time-goes.md) a promoted follower kept its rate, but it had twice the cores and was not overloaded.
- **Tests.** `HandshakeExecutorTest`, `TransportSecurityTest.verifiesCertificatesOutsideTheIoThreads`, `NettyTransportTest.backsOffFromFailedHandshakesUntilThePeerConnects` and `ImpairmentDetectorTest.busyNodeThatAFewNodesMissIsImpairedAlone`.
- **Measured** by a model tester, once each, with 600 search clients, one core per follower and 6 generations: a takeover of 59.6 s against 24.4 s without searches, and 370 events/s against 1,180.
- **Test.** `system-tests/cases/overload/overload_3_searches_starve_writes.py`, which passes narrowly. It needs cores of its own, so it runs only with `CONVOY_IDLE_MACHINE=1`.
