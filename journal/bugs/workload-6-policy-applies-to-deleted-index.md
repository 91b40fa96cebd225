# workload-6: a cluster's new policy applies to an index that it has deleted, and that a later write keeps

Status: fixed

- **Found by** the simulator, with `--catalogs --local`. It was not run on real processes.
- **How it showed.** An index named a missing policy. Home deleted the index and created the policy, while east was promoted with its copy. The merge
  gave that copy the policy, which would delete east's later writes.
- **Cause.** `MergedRetention` took marks that cover an index as proof that the other cluster had it.
- **Fix.** That no longer holds if those marks also cover its tombstone, and the other cluster does not list it.
- **Cost.** The merge can store a copy of a policy for an index that it then deletes.
- **Test.** `UnfollowedCopyTest.policyOfAClusterThatHasDeletedTheIndexDoesNotApplyToIt`.
