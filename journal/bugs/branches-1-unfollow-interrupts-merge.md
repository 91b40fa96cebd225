# branches-1: `unfollow` during a merge drops documents

Status: fixed

- **Found by** reading `Following.unfollow`, after a model tester's lead.
- **How it showed.** In the controller's tests, `unfollow` removed the hidden indices of a target that had `merge_pending`, so the local index lacked their
  documents. On a former leader it also took an index out of the report before its tail was merged, and the leader then counted as complete without those writes.
- **Cause.** `unfollow` checked neither state.
- **Fix.** It answers 503 while the index has `merge_pending`, awaits this cluster's tail, or has yet to be listed by the current leader.
- **Same mistake.** Detaching needs every index to be unfollowed first, so it is covered.
- **Cost.** If the leader dies in that state, the follower must be promoted and cannot unfollow the index.
- **Test.** `LocalIndexTest.unfollowWaitsForTheMergeOfAHiddenIndex` and `unfollowWaitsUntilTheLeaderHasTheTail`.
