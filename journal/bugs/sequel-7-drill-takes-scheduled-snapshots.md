# sequel-7: a restore drill takes scheduled snapshots into the production repository

Status: dismissed

- **Found by** a model's reading.
- **What happens.** A cluster that boots from a backup keeps its snapshot policies. Its snapshots have the backup's documents, and a listing shows them among the original's.
- **Why it loses nothing.** The drill writes under its own UUID. Unless it is named as the owner, its retention removes none of the original's snapshots, and the original's retention never counts the drill's. Each snapshot has every write that its cluster acknowledged.
- **Rejected.** Pausing the policies until the owner is named. Nothing tells a drill from a real restore, which would then run without backups. The runbook instead tells a drill to delete its policies.
- **Evidence.** `RepositoryAttemptTest.restoredClusterCountsItsEarlierSnapshotsAndRemovesThemAsTheOwner` runs a policy before the owner is named.
