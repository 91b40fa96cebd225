# retest-10: a follower's empty copy answers reads as if it had started with its shard

Status: dismissed

- **Suspected by** a model's reading of `startedWithShard` in `HostedCopy.isSettling`.
- **Tried by** a model tester on real processes. About 4,800 counts on a follower were exact while one of its nodes returned with an empty disk, and while backups and search replicas were added.
- **What does happen.** Until a follower has downloaded a restored index, all its copies are empty or partial, and answer with unbounded staleness. Reads with `max_staleness=60s` got 404, 503 or every document.
