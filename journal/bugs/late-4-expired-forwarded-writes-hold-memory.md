# late-4: after a short pause, an idle leader refuses forwarded bulks for a minute

Status: fixed

- **Found by** a model tester of the [request leases](../request-leases.md), on real processes. Kind: outage of writes. Trigger: a node of the leader pauses for 8 s while a follower forwards bulks.
- **Promise.** A 429 means that requests in progress have exhausted a heap budget (limits.md).
- **How it shows.** The follower answers 24 bulks of 2 MB with 503. After the pause, the leader answers each forwarded bulk with 429 for 59 s: `[write_items] hold 93566262 of 94371840 bytes`. Its heap is 900 MB.
  Release 0.4.0 accepts the first bulk at once.
- **Cause.** The leader reads the abandoned requests from its sockets and reserves their memory. `WriteOperation.addAttempt` finds the caller's lease expired, and polls for a renewal until the client's `timeout`. None comes.
- **Fix.** `WriteOperation` fails a forwarded write whose lease has been expired for 10 s. The 429s can last that long.
- **Rejected.** A shorter wait would fail the first write over a link whose round trip has risen to seconds. A handler does not learn that its connection has closed, and a partition closes none.
- **Same mistake, by reading.** A partition, a crash of the follower and a new epoch end the renewals too. A longer `timeout` prolongs the outage. The node's own clients share `write_items`.
- **Script.** `system-tests/cases/operator/late_4_expired_forwarded_writes_hold_memory.py`
