# workload-7: two tombstones of an expired index replace each other, and the merge never ends

Status: fixed

- **Found by** `BranchPropertyTest`, whose sequences changed with the fix of workload-1. It was not run on real processes.
- **How it showed.** A promoted follower's retention deleted an unfollowed copy, and the shared copy returned. A later leader's retention deleted that
  too, and a client created the name again. The next leader never adopted that catalog.
- **Cause.** The first tombstone spares the index, so `IndexAdoption.deleteExpiredPredecessors` stored an earlier one under the same key. Each retry
  merged the first one again, and started the deletion again.
- **Fix.** It leaves an index alone that has a tombstone for its UUID.
- **Cost.** That index stays until this leader's retention deletes it, and its successor gets a recovered name.
- **Test.** `BranchPropertyTest`, seed 316.
