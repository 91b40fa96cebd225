# access-5: a forwarded `refresh=true` succeeds without its write if the follower is promoted meanwhile

Status: open

Found by a model tester of clients under faults. 034bf420 has it too.

- Kind: wrong answer. Nothing is lost. Trigger: a follower lags, and is promoted within the 30 s that a forwarded write waits for its copies.
- Promise: a write with `refresh` is answered once every serving copy in the cluster shows it, and otherwise gets a 503 that says that it is stored (api.md).
- Shows: east has paused the index, and forwards a write that home acknowledges. Home is cut off, east is promoted, and other writes reach the shard.
  The write gets 201 with `forced_refresh`, and a get on east answers 404 with `incomplete`. Without the other writes it gets 503.
- Cause: `CopyClient.waitUntilApplied` sends the token's marks only if the index `hasFollow`. After the promotion it compares positions alone, and
  the new leader's own writes reach the token's position.
- Same mistake, by reading: `unfollow` during the wait.

## Proposed fix, untested

Always send the marks of a forwarded write, or those whose branch is not this cluster's own.

## Test

`system-tests/cases/writes/access_5_refresh_succeeds_after_promotion.py`
