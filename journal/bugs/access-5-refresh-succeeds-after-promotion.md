# access-5: a forwarded `refresh=true` succeeds without its write if the follower is promoted meanwhile

Status: fixed

Found by a model tester of clients under faults. 034bf420 has it too.

- Kind: wrong answer. Nothing is lost. Trigger: a follower lags, and is promoted within the 30 s that a forwarded write waits for its copies.
- Promise: a write with `refresh` is answered once every serving copy in the cluster shows it, and otherwise gets a 503 that says that it is stored (api.md).
- Shows: east has paused the index, and forwards a write that home acknowledges. Home is cut off, east is promoted, and other writes reach the shard.
  The write gets 201 with `forced_refresh`, and a get on east answers 404 with `incomplete`. Without the other writes it gets 503.
- Cause: `CopyClient.waitUntilApplied` sends the token's marks only if the index `hasFollow`. After the promotion it compares positions alone, and
  the new leader's own writes reach the token's position.
- Same mistake, by reading: `unfollow` during the wait.

## Fix

The copies also compare marks if any is of another branch than the one that this cluster writes. That covers `unfollow` from feature level 3 on; below it,
a follower writes its local indices in its leader's branch.

The same mistake was in `LeaderForwarder.tryRefreshCopies`, by reading: a promoted cluster's catalog is current, so an index whose creation had never arrived
counted as deleted. After a failover, the catalog's marks must now cover the token's index origins.

Cost: such a write waits for the timeout and gets the 503. So does one that logs nothing in a shard last written in an earlier branch, while a copy with a full disk lacks that branch's end.

## Test

`ForwardedWriteTest.absentIndexCountsAsDeletedAfterAFailoverOnlyIfItsCreationArrived`, `system-tests/cases/writes/access_5_refresh_succeeds_after_unfollow.py` and
`system-tests/cases/writes/access_5_refresh_succeeds_after_promotion.py`
