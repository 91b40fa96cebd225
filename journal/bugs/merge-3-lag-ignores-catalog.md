# merge-3: `lag_millis` ignores a stale catalog

Status: fixed

- **Found by** a model tester of merges.
- **How it showed.** East followed no index yet and was cut off, and home wrote to a new index. After 8 s, `/_ccr/stats` reported 0.
- **Cause.** `FollowEndpoints.addLag` took the maximum over the known primaries only.
- **Fix.** On a follower the top-level value includes the catalog's staleness, and is null while that has no bound.
- **Same mistake.** A shard's own `lag_millis` and `convoy_max_staleness_seconds` are described as covering copies only.
- **Cost.** None.
- **Test.** `FollowEndpointsTest`.
