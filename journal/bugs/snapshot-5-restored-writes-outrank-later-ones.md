# snapshot-5: restored documents outrank later writes in the next failover

Status: fixed

- **Found by** two model testers. Also reported as lead-6. Kind: lost writes, with complete reads.
- **How it showed.** An index was restored into a cluster whose epoch was below that of its documents. In the next merge, those won against a replacement, an update and a delete.
- **Cause.** `RestoredIndices.findMaxEpoch` decides whether the leader must first begin a higher epoch, and was 0 in two cases. A commit of 0.1.0 has no marks. An undelete was exempt, although a join lowers the epoch.
- **Fix.** No restore is exempt. A commit without marks counts with the index's `role_epoch` or origin, which every release has recorded, so the snapshots of 0.4.0 get the right epoch too.
- **Rejected.** Storing the cluster's epoch in the root would not have helped those.
- **Repair.** For an index that 0.4.0 has restored in one of these ways, the leader compares the marks of the stored commits with its epoch every 10 s, and begins a higher one.
  A commit of 0.1.0 gets marks only with the upload after its next write, and 0.4.0 kept no other record of its epoch. `_flush` after a write ends that interval.
- **Tests.** `RestoresTest.leaderMovesAboveTheEpochOfAnIndexThatIsAlreadyRestored`, `RestoresTest.undeleteOfAnUnmarkedCommitWaitsForTheEpochOfItsIndex`
- **Scripts.** `system-tests/cases/snapshots/snapshot_5_restored_first_release_outranks_writes.py`, `system-tests/cases/snapshots/snapshot_5_undelete_after_join_outranks_writes.py`
