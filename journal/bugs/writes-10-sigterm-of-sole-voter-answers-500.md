# writes-10: SIGTERM of a shard's only voter answers 500 to writes from other nodes

Status: fixed

Found by a model tester at commit 034bf420. Kind: broken promise. Trigger: operator action.

## Promises

- Killing a node loses no acknowledged write; SIGTERM gives requests 5 s and hands primaries over.
- A write to a shard without a primary or majority is retried for `timeout` (1m per 4 MiB).

## How it shows

32 clients write through two other nodes. One bulk got 500 "SHARD_WRITE failed: RejectedExecutionException" in place of a retry and 503.

## Cause

`DataNode.close` closes the workers while the transport still takes requests. `WriteQueue.submit` throws, `RestErrors.translate` makes that
a 500, and `WriteCoordinator.translateFailure` does not retry it.

## Fix

`WriteForwarder` answers `Retry(false)` for a write that the workers reject, since nothing was logged. A write that the workers took and never
answer, as after `PrimaryWrites.resubmitAfter`, fails when the transport closes, and is retried as possibly logged.

## Same mistake

Any other task that a closed executor rejects, in a transport handler or a REST request, now gets a 503 that says that it may have taken effect.

## Cost

Such a write is now retried until its `timeout` instead of failing at once.

## Test

`WriteForwarderTest`, and `system-tests/cases/writes/writes_10_sigterm_of_sole_voter_answers_500.py`.
