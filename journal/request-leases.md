# Request leases

## Problem

A request between nodes could run long after its sender had answered the client with 503. It waited in a paused node's socket, in TCP's retransmission queue or in a worker's queue,
and then replaced later writes ([shipper-7](bugs/shipper-7-late-write-replaces-later-one.md)) or deleted a later stream ([shipper-8](bugs/shipper-8-late-deletion-deletes-new-stream.md)).
Clocks are not synchronized, the steady write path must gain no round trip, and a takeover must not wait.

## Choice

Shard writes, forwarded writes and users' commands carry an expiry on the **receiver's** monotonic clock (`RequestLeases`). The receiver tests it where it orders the change:
under the primary's writer lock, or in the controller's loop. A sender with an unanswered attempt reports a failure only after that expiry. A success never waits,
because the term, the `RetryDetector` or the command's receipt fences the earlier attempts. After a deletion of the index or a new epoch, a coordinator does not wait either.

The sender adds the time since the receiver's last clock reading to that reading. The reading's delay only makes the expiry earlier. It waits 5% longer than the reading's age and the lease,
which is the tolerance of all leases for clock rates. A clock's id changes at a boot and after a suspension, which ends all its leases.

| Request | First lease | Renewed | On expiry | Clock reading |
|---|---|---|---|---|
| Shard write, also relayed | 3 s, and never beyond the lease of a forwarded write | Yes | Refused and repeated, and then exempt from 429 | In every response |
| Forwarded write | 1 s | Yes | The leader sends no attempt until a renewal | In every response |
| Command | 5 s | No | Refused and repeated | In the refusal |

A first lease grows by twice the time of the latest response, unless that is 10 s old. A renewal is due after half of a lease, and lasts 1 s plus three of its round trips. It takes another connection than the write,
and the receiver keeps one that arrives first. Only one is outstanding, so the lease of a silent node ends before its connection times out. No lease exceeds the sender's timeout, or 8 s for a shard write and 6 s for a forwarded one. Without those limits, one slow write delayed
[a stop](bugs/late-2-slow-response-prolongs-stop.md) and [a client's failover](bugs/late-3-forwarded-write-outlasts-takeover.md) by a minute.
A stopping node ends its leases with its 5 s for requests in progress, and sends its 503s after that.

## Rejected

| Option | Why not |
|---|---|
| The whole `timeout` as the deadline | Nothing is ever sent twice, but a follower's 503 would take 75 s instead of 5 s, a cut-off node's 60 s, and a stop as long |
| The receiver asks whether the sender still waits | It needs a connection in the other direction, which a relayed write lacks. The answer ages in the queue too, so it needs the same lease |
| Repeating a forwarded write instead of renewing it | The leader could not recognize the items that it has logged, and a takeover there outlasts a short lease |
| Repeating a shard write instead of renewing it, with a lease that grows by 1 s per 4 MiB in flight | Built first. Ten bulks of 1 MB over a 4 Mbit/s link took 17.6 s instead of 10.4 s (one run each), because most were sent twice. With renewals they take 10.4 s |
| Growing a lease by the slowest recent response | One response of 1.2 s delayed a follower's next 503 to 3.5 s. Renewals cover an outlier |
| A UUID in `delete_stream` | It covers one command, and not templates, policies, aliases or keys |
| A fence per client or document | A retry can come through any node of any region, and carries no identity |
| Shortening the expiry by 5% of the reading's age | A follower that writes every 20 s would pay a round trip between regions for each write |

## Costs

- A shard write has 24 more bytes, and its response 16.
- Without a reading from the last two minutes, or after the receiver's restart, a shard write or command is refused once and sent again, unless two renewals overtake it. A forwarded write waits for those.
- Renewals take no relay, so a relayed write that is delayed beyond its first lease is sent again. So is a command. A relayed write that always takes over 8 s to be validated fails.
- If a node of the leader dies, the follower's 503 for the writes in flight comes up to about 1 s later than the reset of the connection, or 6 s after a slow response. The limit for a coordinator that loses its write lease is about 3 s, or 8 s.
- A leader holds a forwarded write whose follower has gone for [10 s](bugs/late-4-expired-forwarded-writes-hold-memory.md).

They take 0.06 us per event. Under overload, [some forwarded writes expire](inline-turns.md#what-the-fixes-after-040-cost-here) and are sent again. No new capability is needed: a node of 0.4.0 ignores the expiry and sends none.

## What remains

- A client that gets no answer has no promise. A paused node can find its request in the socket at any later time.
- A change that was ordered in time can commit after the 503. It precedes the later writes of its shard, or the later commands. A command and a write have no common order,
  so a deletion whose Raft entry stalls can remove events that were written after its 503.
- The commands that a write causes, which create its target or add fields, have no lease. They store no document.
- A promotion is tested only at its start.

## Tests

`RequestLeasesTest`, `BulkWriteTest` and `ForwardedWriteTest`. The simulator's invariant is `ANSWERED_WRITES_ARE_FINAL`, with two mutants in `WriteMutationTest`.
It does not run the leases of commands, which the script of shipper-8 covers.
