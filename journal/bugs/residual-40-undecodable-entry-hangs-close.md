# residual-40: a controller can hang if it meets an undecodable Raft entry while it restarts Raft

Status: suspected

- **Kind.** Hang. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** The state machine applies an entry that it cannot decode while the supervisor closes Raft.
- **Cause.** The decoding throws, and a Ratis updater that gets an exception during a close neither applies entries nor ends.
- **Remains from** [lease-1](lease-1-raft-close-hangs-on-full-disk.md).
