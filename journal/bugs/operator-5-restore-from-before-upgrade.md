# operator-5: a leader restored from before the upgrade makes followers delete indices

Status: fixed

- **Found by** a model tester of backups and upgrades, at 034bf420.
- **How it showed.** The leader was backed up under e5a97df, took 200 events in a new index, was upgraded and then restored. It got `mark_restored` (200)
  and created an index before the follower connected. The follower deleted the index: 404 in both regions.
- **Cause.** At feature level 1, `Boots.checkBoot` did nothing, and a catalog had one mark per cluster whose versions came from the wall clock. The next
  creation raised the mark past the forgotten index, which then counted as deleted.
- **Fix.**
  - Each boot at level 1 takes a mark of its own (`CatalogMarks.beginInitialMark`), so the marks stay exact.
  - `mark_restored` takes effect at level 1. That level has no proofs of epochs, so every index is `incomplete` until `accept_loss`.
  - A member's record of an epoch that this cluster led at level 2 is evidence of the restore, also without the call.
- **Same mistake.**
  - A follower took an index that the leader had listed in this epoch for deleted, whatever the marks said. It now keeps one that the marks do not cover,
    and the leader adopts it after the upgrade.
  - If e5a97df itself runs on the backup, it raises the old mark. An upgraded member's lower mark shows that, and the leader then adopts the member's
    indices that are newer than its own (`IndexAdoption.mayMarkHavePassed`).
  - A backup of 034bf420 has marks per branch, and is safe. `operator_5_restore_from_before_upgrade.py --last-release` shows that.
- **Rejected.** Raising the level in `mark_restored` would cut off the followers that are not upgraded yet.
- **Cost.** One mark of about 30 bytes per boot at level 1. `mark_restored` gets 503 while a node of e5a97df runs in the cluster.
- **Test.** `InitialLevelRestoreTest`, and `system-tests/cases/operator/operator_5_restore_from_before_upgrade.py`.
