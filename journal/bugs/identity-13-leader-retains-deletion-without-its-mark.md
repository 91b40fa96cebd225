# identity-13: a cluster that leads again keeps a deleted index's copies until their timeout

Status: fixed

- **Found by** the simulator, with seeds 110004510 of `--local` and 111001406 of `--reunions` at 7c4828c5. Kind: late erasure, by up to `index.retention_lease.period`.
- **Cause.** The copies stay until the members' marks cover the deletion. A holder with a partial catalog that has since mirrored another leader has lost that mark, so no member ever gets it.
- **Fix.** Such a leader waits until the members have mirrored any change of its current branch. No cost.
- **Test.** `RetainedDeletionsTest.leaderThatHasLostTheMarkOfItsDeletionReleasesTheCopies`
