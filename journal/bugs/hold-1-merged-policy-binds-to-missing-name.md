# hold-1: an index that names a missing policy is deleted by another cluster's policy of that name

Status: fixed

- **Found by** the simulator, with seed 70053015 at 43a9ebe2. It was not run on real processes. Kind: early deletion.
- **Promise.** An index that names a missing policy is kept, and no merge shortens a retention unless a user asked for that for this data.
- **How it shows.** A merge brings a policy with that name, and the index expires under it. In the seed, the index had already expired in another cluster.
- **Cause, by reading.** `MergedRetention` inferred from the marks that the policy's author knew the index. Marks also cover an index that the author's cluster no longer had.
- **Fix.** A merge [holds](../retention-holds.md) every index whose retention drops, whatever the author knew.
- **Cost.** A policy that was meant for the index must be put again.
- **Test.** `RetentionHoldsTest.missingPolicyThatAMergeBringsDeletesNothing`, and a mutant in `RetentionMutationTest`. The test has the simplest history of this kind, not that of the seed, which any change to the protocol alters.
