# residual-19: a leader whose clocks all stop keeps its lease, so two leaders acknowledge writes

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A leader's machine is suspended across an election, and resumes with both its monotonic clock and its wall clock where
  they had stopped.
- **Cause.** `SuspensionDetector` compares the two clocks. Without a difference, only a round trip per request could detect the suspension.
- **Remains from** [journal-15](journal-15-suspended-leader-keeps-lease.md).
