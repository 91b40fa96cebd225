# late-2: after one slow write, a node takes twice that write's duration to stop

Status: fixed

- **Found by** a model tester of the [request leases](../request-leases.md), on real processes. Kind: stall. Trigger: one slow response, and a SIGTERM while any request is in progress.
- **Promise.** On SIGTERM a node gives requests in progress 5 s to finish, and hands its primaries over (operations.md).
- **How it shows.** A forwarded write takes 20 s, and the next one succeeds at once. After SIGTERM, the follower keeps a waiting health request for 41 s, although no write is in progress. Without the slow write it takes 5 s.
  The port is closed meanwhile and the handover has not begun, so a supervisor that waits 30 s kills the node.
- **Cause.** A lease lasts twice the slowest recent response. `RequestLeases.latestEndNanos` includes the leases of answered requests, and `HttpServer.drain` waits for it. `scheduleShutdown` shortens only later leases.
- **Fix.** A write's lease lasts at most 8 s, and depends only on the latest response. A stop can still wait for the rest of an answered request's lease: about 3 s, and up to 6 s more for an old clock reading.
- **Rejected.** Closing the connections without an answer would let their writes run after the clients' retries.
- **Same mistake, by reading.** Shard writes and commands raise `latestEndNanos` too. A forwarded write that has waited for 30 s has a lease of 31 s.
- **Script.** `system-tests/cases/operator/late_2_slow_response_prolongs_stop.py`
