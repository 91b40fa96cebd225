# shipper-7: a write runs long after its 503, and replaces writes that were acknowledged since

Status: open

- **Found by** a model tester of clients and connectors, on real processes. Kind: lost data, and deleted data returns. Trigger: one paused node, or one node that is cut off.
- **Promise.** An acknowledged write survives, and a client repeats a write that gets 503 (api.md, "Writing"). The 503 says that the write "may have been stored".
  The manual does not say that it can still run later, nor that it cannot. A linearizability check that leaves a 503 pending for ever accepts these histories.
- **How it shows.** One client sends one request at a time, and gets an answer to each. Its put of "loaded" gets 503, its retry 200, and its put of "delivered" 200.
  A read with `max_staleness=0` shows "delivered". When the fault ends, 5 s or more later, the document is "loaded" again, and a document that the client has deleted returns.
  - Through a follower, with the default `timeout`: the leader's node is paused, and the follower answers 503 after 5 s. The node resumes, and runs the request from its socket.
  - In one cluster: the coordinator is cut off, and answers 503 at the `timeout`. The primary logs the first attempt when the partition ends. That needs bytes to arrive after their sender
    has closed the socket, as TCP retransmits them without `SO_LINGER`. It was shown with the link emulator.
- **Affected.** Every sink that keeps a key's latest state with `index`, `update` or `delete`, as Flink's does. External versions and `if_seq_no` prevent it.
- **Cause, by reading.** `LeaderWriteRequest` has a duration, which starts when the leader reads it, and `ShardWrite` has no deadline. The receiver does not check whether the sender has given up.
  `RetryDetector.isOvertakenByRetry` fences a first attempt only behind the coordinator's own retry, and the term only if the primary has changed.
- **Suggested fix.** Give both messages a deadline on the receiver's monotonic clock, derived from a reading that the receiver has sent on that connection. Refuse to log after it, pass it from a
  forwarded write on to its shard writes, and answer 503 only once it has passed. That delays the follower's early 503, or needs a short deadline for the start of a forwarded write.
  A record that was logged in time precedes every later write of its shard.
- **Rejected, by reading.** `SO_LINGER` of 0 does not reach the bytes that a paused node has already received.
- **Same mistake, by reading.** `RelayingSender`; the handler that `HttpExchange.abortHandler` leaves running after its 503;
  a late `create` brings back an event that was deleted after its retry. Catalog commands were not checked.
- **Scripts.** `system-tests/cases/writes/shipper_7_late_forwarded_write_replaces_later_one.py` and `shipper_7_late_shard_write_replaces_later_one.py` beside it.
