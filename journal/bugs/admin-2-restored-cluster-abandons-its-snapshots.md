# admin-2: after a restore from a backup, a cluster neither expires nor reports its earlier snapshots

Status: fixed

- **Found by** a model tester of the operator's tools. Kind: deleted documents stay, and a wrong `_erasure` report. It takes the runbook for a restored region.
- **How it showed.** With `max_count: 1`, the snapshot from before the restore stayed for good. Its deletion got 400, and `_erasure` named no repository.
- **Cause.** A cluster writes under its `cluster_uuid`, which each restore changes. Retention, deletions and the count covered only the current directory.
- **Fix.** Each catalog names the cluster's former directories, and their snapshots count for `_erasure`. Once `owner_uuid` names the cluster, its next operation takes them into its own catalog (`FormerCatalogs`).
  Retention and deletions then apply. If such a directory gets another catalog, its writer still runs, and the adoption is void for good. Adoption needs feature level 5.
- **Rejected.** Writing catalogs into the former directory: a restore sets the attempt numbers back, which order them. Sharing objects with adopted snapshots: an operator may delete that directory as a whole.
- **Other restores of the backup.** A cluster does not know their UUIDs, or those between two restores under 0.4.0. A restored cluster therefore counts the snapshots of every directory that have its name, and `_erasure` names a repository until that count is its own.
  It does not adopt them. Their writer may be its successor, whose newer snapshots a retention would then delete. A deletion gets a 400 that names the directory to remove.
- **Tests.** `RepositoryAttemptTest.secondRestoreOfABackupCountsTheSnapshotsOfTheFirst`, `RepositoryAttemptTest.restoredClusterCountsItsEarlierSnapshotsAndRemovesThemAsTheOwner`, `RepositoryAttemptTest.originalThatStillRunsGetsItsDirectoryBack`
- **Script.** `system-tests/cases/snapshots/admin_2_restored_cluster_abandons_its_snapshots.py`
