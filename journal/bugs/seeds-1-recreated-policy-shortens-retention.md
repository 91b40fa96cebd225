# seeds-1: a policy that another cluster deleted and created again applies to an index that it no longer had

Status: fixed

- **Found by** the simulator, as a violation of `NO_EARLY_DELETION` in seed 20018975 at 00fa1797. It was not run on real processes.
- **Kind.** Early deletion. Trigger: the deletion and the new creation of a policy reach a new leader in separate reports.
- **How it showed.** A restored cluster was promoted with an index that had expired elsewhere. One member brought the deletion of its policy, and the next
  one a new policy of that name, which then governed the index.
- **Cause.** The guard recognizes a new policy by comparing it with the one that it replaces, and that one was gone. The member's marks covered the index,
  so its policy counted as chosen for it.
- **Fix.** A policy in use cannot be deleted. `MergedRetention` therefore protects an index whose policy has a tombstone from after the index got it.
- **Cost.** Such an index gets a copy of the new policy without the delete phase, and stays until a user names a policy for it.
- **Test.** `RetentionGuardTest.recreatedPolicySparesAnIndexThatOutlivedItsDeletedPolicy`
