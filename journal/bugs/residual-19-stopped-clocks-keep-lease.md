# residual-19: a leader whose clocks all stop keeps its lease, so two leaders acknowledge writes

Status: open

**This is a limit of the design.** A paused virtual machine stops `CLOCK_BOOTTIME` too, so nothing can trigger a fencing round. One round per request would be synchronous replication.

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and then shown on real processes.
- **Conditions.** A leader's machine is suspended across an election, and resumes with both its monotonic clock and its wall clock where
  they had stopped.
- **Cause.** `SuspensionDetector` compares the two clocks. Without a difference, only a round trip per request could detect the suspension.
- **Remains from** [journal-15](journal-15-suspended-leader-keeps-lease.md).
- **Why no fix is possible.** The resumed node has the memory and the clock readings of one that was never suspended and whose lease is valid. That one must answer
  without asking another region. The wrong answers end with the lease, or at the first message from another member.
- **Why a round trip is no fix.** A request would have to wait for another region, so each acknowledgement would have that region's latency, where the leader's own majority is promised to suffice. A shorter lease only narrows the window.
- **What the merge does.** The stale leader's writes are a tail, and count as earlier than all of its successor's. Writes to other ids are kept. For an id that the successor has written, even earlier, the successor's put or delete prevails, as in [known-4](known-4-two-clusters-both-write.md).
- **What is reported.** The successor is `incomplete` until it has that tail, and a version that loses to a put is in `convoy-conflicts`. The resumed node logs a warning and discards its leases as soon as its wall clock is corrected. Before that it has nothing to detect.
- **Script.** `system-tests/cases/journal/residual_19_stopped_clocks_keep_lease.py`

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: the store's clock, and the clocks of the cluster's other nodes. The first needs a request before each acknowledgement, and the second stop too if the whole cluster is suspended. The report omitted a put that loses to a delete which never saw it, until [silence-2](silence-2-unseen-put-is-deleted-silently.md).
