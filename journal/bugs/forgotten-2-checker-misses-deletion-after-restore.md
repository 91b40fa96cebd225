# forgotten-2: the checker takes a restored leader's deletion for an earlier one

Status: dismissed

- **Found by** the simulator: seed 160027565 at 10fdf433 fails `ACKNOWLEDGED_WRITES_SURVIVE`. Kind: checker error.
- **Trace.** There is no group.

  | Time | West |
  |---|---|
  | 65.1 s | Leads epoch 3 after a restore, and rolls the stream over |
  | 73.2 s | Writes `deletable-88` to the new generation, which both followers then copy |
  | 86.1 s | Is restored again, from a backup of epoch 2, and leads that epoch |
  | 96.7 s, 102.3 s, 107.4 s | A user deletes the stream |
  | 107.6 s | Is promoted to epoch 4 |
  | 108.2 s | Adopts the forgotten generation with the last deletion pending. `BootOrder.followsDeletion` finds its writes earlier, and it is deleted |

- **The promise.** By `docs/catalog.md`, a deletion removes every earlier index of the name, also generations that the cluster never saw. The user deleted the stream at least 23 s after the write, on the same cluster, and no other
  cluster had led. Keeping the document would be the wrong answer of [forgotten-1](forgotten-1-deleted-index-returns-after-restore.md).
- **The error.** `CatalogChangeChecker` ordered a deletion and a write only by their branches. It had the rule for a restored leader's other changes, but not for this one.
- **Correction.** A deletion also explains a loss if the writer's own cluster made it, under another UUID, after the write in real time. With this alone, the seed passes at 10fdf433.
  Deletions by other clusters, and those before the write, are checked as before.
- **Test.** `ForgottenBranchesTest.forgottenWriteDoesNotVoidAnIndexDeletionOfTheCurrentBoot` has the product's rule.
- **Review.** A second model, which did not write the correction, read it against docs/catalog.md and confirmed it. It excuses only a write that precedes its own cluster's deletion in real time.
