# shipper-7: a write runs long after its 503, and replaces writes that were acknowledged since

Status: fixed

- **Found by** a model tester of clients and connectors, on real processes. Kind: lost data, and deleted data returns. Trigger: one paused node, or one node that is cut off.
- **Promise.** An acknowledged write survives, and a client repeats a write that gets 503 (api.md, "Writing"). The 503 says that the write "may have been stored".
  The manual did not say that it can still run later, nor that it cannot. A linearizability check that leaves a 503 pending for ever accepts these histories.
- **How it shows.** One client sends one request at a time, and gets an answer to each. Its put of "loaded" gets 503, its retry 200, and its put of "delivered" 200.
  A read with `max_staleness=0` shows "delivered". When the fault ends, 5 s or more later, the document is "loaded" again, and a document that the client has deleted returns.
  - Through a follower, with the default `timeout`: the leader's node is paused, and the follower answers 503 after 5 s. The node resumes, and runs the request from its socket.
  - In one cluster: the coordinator is cut off, and answers 503 at the `timeout`. The primary logs the first attempt when the partition ends. That needs bytes to arrive after their sender
    has closed the socket, as TCP retransmits them without `SO_LINGER`. It was shown with the link emulator.
- **Affected.** Every sink that keeps a key's latest state with `index`, `update` or `delete`, as Flink's does. External versions and `if_seq_no` prevent it.
- **Cause, by reading.** `LeaderWriteRequest` has a duration, which starts when the leader reads it, and `ShardWrite` has no deadline. The receiver does not check whether the sender has given up.
  `RetryDetector.isOvertakenByRetry` fences a first attempt only behind the coordinator's own retry, and the term only if the primary has changed.
- **Fix.** Both messages carry a [request lease](../request-leases.md), which the primary tests under its writer lock. A node answers 503 only once the leases of its unanswered
  attempts have ended. That file has the options, the costs and what remains.
- **Rejected, by reading.** `SO_LINGER` of 0 does not reach the bytes that a paused node has already received.
- **Same mistake, by reading.** Relayed writes, the handlers of a stopping node, and a late `create` of an event that was deleted after its retry. The same leases cover them,
  and [commands](shipper-8-late-deletion-deletes-new-stream.md).
- **Scripts.** `system-tests/cases/writes/shipper_7_late_forwarded_write_replaces_later_one.py`, and beside it `shipper_7_late_shard_write_replaces_later_one.py` and
  `shipper_7_write_of_stopped_node_replaces_later_one.py`.
