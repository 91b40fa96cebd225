# writes-10: SIGTERM of a shard's only voter answers 500 to writes from other nodes

Status: open

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: operator action.

## Promises

- Killing a node loses no acknowledged write; SIGTERM gives requests 5 s and hands primaries over.
- A write to a shard without a primary or majority is retried for `timeout` (1m per 4 MiB).

## How it shows

32 clients write through two other nodes. One bulk got 500 "SHARD_WRITE failed: RejectedExecutionException" in place of a retry and 503.

## Cause

`DataNode.close` closes the workers while the transport still takes requests. `WriteQueue.submit` throws, `RestErrors.translate` makes that
a 500, and `WriteCoordinator.translateFailure` does not retry it.

## Proposed fix, untested

`DataNode.write` answers `Retry(false)` once closing has begun or the task is rejected. Writes that were logged need `Retry(true)`.

## Same mistake

By reading, `RequestTasks.submitTask` passes on the same exception, and `PrimaryWrites.resubmitAfter` never answers after it.

## Test

`system-tests/cases/writes/writes_10_sigterm_of_sole_voter_answers_500.py`
