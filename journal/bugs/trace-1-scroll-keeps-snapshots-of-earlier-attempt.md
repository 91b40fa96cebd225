# trace-1: a scroll with `min_checkpoint` that overlaps a merge lacks both copies of a retried event

Status: fixed

- **Found by** a model tester of client histories. Kind: wrong answer. Trigger: a region failover, and a producer's replay.
  034bf420 passes the script, because it answers before the removal.
- **Promise.** A read with `min_checkpoint` holds the token's write, or gets 503 (search.md).
- **How it shows.** A scroll with the token of a former leader's event waits for the tail. Meanwhile the event is replayed on the new leader, and the
  merge removes its first copy. The scroll answers 200 without the event, in 5 and 6 of 12 streams. Plain searches at the same time have it.
- **Cause.** The fix of [residual-33](residual-33-token-read-misses-both-copies.md) repeats the read after the removal. But `PointInTimeService.open` uses one `Pin` for
  all attempts, and `PinnedSnapshots.addShard` keeps a shard's first snapshot. The write index therefore stays pinned from before the replay, and the
  older generation is pinned after the removal. A point in time is opened by the same code.
- **Fix.** Each attempt has its own `Pin`, and releases that of the attempt before it.
- **Same mistake.** Any repeated attempt could report the freshness of a new snapshot and keep an older one. Gets and searches keep no snapshot between attempts.
- **Cost.** A repeated attempt pins every shard again.
- **Script.** `system-tests/cases/merge/trace_1_scroll_with_token_lacks_retried_event.py`
