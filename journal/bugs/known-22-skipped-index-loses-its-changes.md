# known-22: a follower that skips an index loses the changes of its settings and aliases at its promotion

Status: fixed

- **Found by** the simulator, and at first dismissed as a limit ([alias-1](alias-1-checker-counts-follower-without-the-target.md)). A model tester showed it on real processes. Kind: lost change.
- **How it showed.** East had a local `plain`, and mirrored home's changes of the other `plain`, which only the lagging west had. Home was lost. East adopted west's index without the alias and the setting.
- **Cause.** A change's value was only in the index or under the index's name, so east had to drop the change, while its marks covered it.
- **Fix.** From feature level 5 such a change carries its value and its index's UUID. A cluster without that index stores it under a key of its own, and a leader applies it at the adoption (`SkippedChanges`).
- **Cost.** A field in each such change, and a type of key. A skipped change of `index.lifecycle.name` takes effect only if it extends the retention.
- **Not covered.** Changes from below level 5 ([residual-9](residual-9-fixes-wait-for-upgrade.md)), and a change of a stream's alias if the adopted stream lacks the generation that was then the oldest.
- **Tests.** `SkippedChangesTest`, and `system-tests/cases/catalog/known_22_skipped_index_loses_alias_change.py`
- **Simulator.** `CatalogMutationTest` reverts three parts of the fix under the script `CHANGE_OF_SKIPPED_INDEX`. The checker's exemption depends on the leader's feature level, and no longer on whether the change has a value, which would have excused a return of the bug.
  It has to stay below level 5, where the change is still lost. For a setting, the checker counts a follower as a holder only if it stored the change, so `SkippedChangesTest` alone shows that it does.
