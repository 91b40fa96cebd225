# residual-24: after 30 s, a write with `refresh` succeeds although a serving copy lacks it

Status: suspected

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs, and not reproduced.
- **Conditions.** A copy cannot apply the write for 30 s. The response then lacks `forced_refresh`. Also, a copy whose node has returned and
  that cannot catch up answers reads again after 30 s, without the writes that were refreshed meanwhile.
- **Cause.** Both waits have a timeout, so that a stored write does not fail and a follower without its leader keeps serving.
- **Remains from** [journal-18](journal-18-refresh-without-visibility.md).
