# late-3: a follower's client stays blocked for a minute after the takeover

Status: fixed

- **Found by** a model tester of the [request leases](../request-leases.md), on real processes. Kind: stall. Trigger: a leader that is slow shortly before it goes dark.
- **Promise.** A follower takes over writes within a minute of the leader going dark.
- **How it shows.** One forwarded write takes 35 s, and then the leader is paused. A follower takes over after 16 s, but the client's next write gets its 503 only after 79 s. Without the slow write it is acknowledged after 16 s.
  A client with a fixed number of connections writes nothing meanwhile.
- **Cause.** The lease lasts twice the slowest recent response, up to `timeout` plus 15 s. `ForwardedWrite.Attempt.applyOnceFinal` waits for its end even after the epoch has changed.
  That wait protects nothing, because the former leader's last writes arrive in a merge. `WriteOperation.isLogClosed` has this exception.
- **Fix.** A forwarded write's lease lasts at most 6 s, which is less than a takeover, and no longer grows with the request's age. A shard write's lasts at most 8 s.
- **Rejected.** Ending the wait at a new epoch: after two quick switchovers, the same cluster leads again and would run the request.
- **Same mistake, by reading.** The lease also grows with the request's own age, so a write that has waited for 30 s when the leader dies fails 30 s later. One slow shard prolongs the leases of all shards of its node,
  and with them the 503 of a coordinator that has lost its write lease.
- **Script.** `system-tests/cases/operator/late_3_forwarded_write_outlasts_takeover.py`
