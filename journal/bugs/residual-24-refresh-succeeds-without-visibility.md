# residual-24: after 30 s, a write with `refresh` succeeds although a serving copy lacks it

Status: fixed

- **Kind.** Wrong answer. Found by a model's reading of the fixed bugs. Its test reproduces it.
- **Conditions.** A copy cannot apply the write for 30 s. The response then lacks `forced_refresh`. Also, a copy whose node has returned and
  that cannot catch up answers reads again after 30 s, without the writes that were refreshed meanwhile.
- **Cause.** Both waits have a timeout, so that a stored write does not fail and a follower without its leader keeps serving.
- **Remains from** [journal-18](journal-18-refresh-without-visibility.md).
- **Fix.** If the refresh times out, each stored item gets a 503 that says that it is stored. So does `_delete_by_query`.
- **Not covered.** The returned copy that cannot catch up is [plain-1](plain-1-returned-copy-serves-without-refreshed-writes.md).
- **Cost.** A client that retries that 503 without an id stores the event twice, as after any 503.
- **Test.** `WriteCoordinatorTest.storedWriteGetsA503IfItsRefreshFails`.
