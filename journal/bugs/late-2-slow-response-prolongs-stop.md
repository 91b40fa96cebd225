# late-2: after one slow write, a node takes twice that write's duration to stop

Status: open

- **Found by** a model tester of the [request leases](../request-leases.md), on real processes. Kind: stall. Trigger: one slow response, and a SIGTERM while any request is in progress.
- **Promise.** On SIGTERM a node gives requests in progress 5 s to finish, and hands its primaries over (operations.md).
- **How it shows.** A forwarded write takes 20 s, and the next one succeeds at once. After SIGTERM, the follower keeps a waiting health request for 41 s, although no write is in progress. Without the slow write it takes 5 s.
  The port is closed meanwhile and the handover has not begun, so a supervisor that waits 30 s kills the node.
- **Cause.** A lease lasts twice the slowest recent response. `RequestLeases.latestEndNanos` includes the leases of answered requests, and `HttpServer.drain` waits for it. `scheduleShutdown` shortens only later leases.
- **Suggested fix.** Count only unanswered requests. After 5 s, close the connections whose writes may still run instead of waiting to answer them, since a request without an answer has no promise.
- **Same mistake, by reading.** Shard writes and commands raise `latestEndNanos` too. A forwarded write that has waited for 30 s has a lease of 31 s.
- **Script.** `system-tests/cases/operator/late_2_slow_response_prolongs_stop.py`
