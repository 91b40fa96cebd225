# residual-19: a leader whose clocks all stop keeps its lease, so two leaders acknowledge writes

Status: open

**This is a limit of the design.** A paused virtual machine stops `CLOCK_BOOTTIME` too, so nothing can trigger a fencing round. One round per request would be synchronous replication. The merge keeps both sides' writes.

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and then shown on real processes.
- **Conditions.** A leader's machine is suspended across an election, and resumes with both its monotonic clock and its wall clock where
  they had stopped.
- **Cause.** `SuspensionDetector` compares the two clocks. Without a difference, only a round trip per request could detect the suspension.
- **Remains from** [journal-15](journal-15-suspended-leader-keeps-lease.md).
- **Why no fix is possible.** The resumed node has the memory and the clock readings of one that was never suspended and whose lease is valid. That one must answer
  without asking another region. The wrong answers end with the lease, and the merge keeps both leaders' writes.
- **Second reading.** A model agrees while a leader answers from its lease. A round trip to another region per request would fix it, at the price of asynchronous following.
- **Script.** `system-tests/cases/journal/residual_19_stopped_clocks_keep_lease.py`
