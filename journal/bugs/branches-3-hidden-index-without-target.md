# branches-3: a hidden index without its target blocks every report

Status: fixed

- **Found by** `BranchPropertyTest`.
- **How it showed.** A leader logged `could not apply the catalog` at each poll, adopted nothing from any member, and stayed `incomplete`.
- **Cause.** A follower retains a hidden index that its leader never had, even when that leader deletes the merge's target. After the follower's promotion,
  `IndexAdoption.mergeMapping` and `IndexMerges.onTailRecovered` looked for the target and threw.
- **Fix.** `IndexMerges.releaseOrphans` makes such an index visible, under a recovered name if its own is taken. It runs at a promotion, and before each
  merge for the catalogs that earlier releases stored.
- **Same mistake.** branches-2 is the opposite case, a target without its hidden index.
- **Cost.** One pass over the indices for each promotion and report.
- **Test.** `LocalIndexTest.promotionMakesAHiddenIndexWithoutItsTargetVisible`.
