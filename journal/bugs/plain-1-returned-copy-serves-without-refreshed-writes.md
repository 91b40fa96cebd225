# plain-1: a returned copy that cannot catch up answers after 30 s, without writes that were refreshed meanwhile

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A refresh skips a node that counts as dead. The node returns, and its copy reaches no source for 30 s. A read without
  `min_checkpoint` or `max_staleness` then goes to that copy.
- **Cause.** `NodeLeaseTracker.getMinServingFreshAtNanos` ends the wait after 30 s, so that a follower without its leader keeps serving.
- **Suggested fix, untested.** Record in the node's entry that a refresh has skipped it, and wait without a timeout only then.
- **Remains from** [residual-24](residual-24-refresh-succeeds-without-visibility.md).
