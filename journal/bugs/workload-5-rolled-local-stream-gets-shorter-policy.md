# workload-5: a formerly local stream without its local generations gets the former leader's shorter policy

Status: fixed

- **Found by** the simulator, with `--catalogs --local`. It was not run on real processes.
- **How it showed.** East had a local stream, was promoted, and deleted the generation from before the promotion. Home shortened the policy without
  knowing the stream, and the merge applied that to it.
- **Cause.** The mistake of [fixcheck-1](fixcheck-1-rolled-local-stream-drops-leader-stream.md) in `MergedRetention`.
- **Fix.** It uses `CatalogChanges.wasOutsideCatalog`.
- **Cost.** No cost.
- **Test.** `UnfollowedCopyTest.localStreamKeepsItsRetentionWithoutItsLocalGenerations`.
