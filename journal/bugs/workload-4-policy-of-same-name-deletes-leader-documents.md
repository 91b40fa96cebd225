# workload-4: an unfollowed copy's policy of the same name shortens the life of the former leader's documents

Status: fixed

- **Found by** the simulator, with `--catalogs --local`. It was not run on real processes.
- **How it showed.** An index named a policy that home lacked, and so was kept. East unfollowed it, had a local policy of that name, and was promoted.
  After the merge, that policy applied to home's documents.
- **Cause.** The fix of [catalogcheck-4](catalogcheck-4-local-policy-deletes-leader-documents.md) resolved both policy names in the leader's catalog.
- **Fix.** `IndexAdoption.mergeUnfollowedCopy` also preserves the retention that the name has in the member's catalog.
- **Cost.** A member that has missed a shorter version of the policy extends the index's retention too, under a copy of the policy.
- **Test.** `UnfollowedCopyTest.localPolicyOfTheSameNameSparesTheFormerLeadersDocuments`.
