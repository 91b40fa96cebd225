# workload-1: `unfollow` drops a tail that the leader has yet to merge

Status: fixed

- **Found by** the simulator, with `--local`. It was not run on real processes.
- **How it showed.** Home and the promoted east had each created an index of one name. East adopted home's as a hidden index, and home unfollowed the
  name before its tail had left. That deleted the hidden index, which held the only copy of acknowledged writes. In another seed, east had unfollowed
  the index before its promotion. Home could then unfollow it too, and east became complete without home's writes.
- **Cause.** The refusal of [branches-1](branches-1-unfollow-interrupts-merge.md) read only the flags of the visible index. `merge_pending` is set
  once the hidden tail has arrived, and a formerly local index is never marked incomplete.
- **Fix.** `Following.checkMergesFinished` also refuses while the leader has withheld the upstream of any shard of the index or of its hidden indices
  in this epoch.
- **Cost.** After a failover, `unfollow` gets 503 on every follower until the leader has fetched that follower's tail.
- **Test.** `UnfollowedCopyTest.unfollowWaitsForTheTailOfAHiddenIndex` and the test after it.
