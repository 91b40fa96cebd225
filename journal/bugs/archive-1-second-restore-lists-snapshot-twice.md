# archive-1: after a second restore from one backup, a snapshot is listed twice and cannot be restored

Status: fixed

- **Found by** a model tester of the fix of [admin-2](admin-2-restored-cluster-abandons-its-snapshots.md), on real processes. Kind: an intact backup is refused, and a wrong listing.
  It takes the runbook for a restored region twice, with a backup from before the first restore.
- **Promise.** Any cluster that can read a repository restores its snapshots, and a deletion removes a snapshot (snapshots.md).
- **How it shows.** After the second restore and one operation, each snapshot that both restored clusters adopted is listed twice, with one UUID. Its restore gets 400, by name and by UUID.
  A snapshot that the first one had deleted is `SUCCESS` again, without objects, and each removal then gets 503 until that snapshot is deleted too.
  The deletion of a twice-listed snapshot is acknowledged and removes its objects, but one entry stays `SUCCESS`.
- **Cause.** An adoption leaves the former directory's catalog as it was. `FormerCatalogs` adopts that outdated catalog although another one names it in `adopted_catalogs`,
  and `RepositoryReader.listSnapshots` adds the entries of every adopter.
- **Fix.** A listing has each root once. In a former directory, an entry counts only while its root exists, both in a listing and in an adoption. That also covers a rebuilt catalog, which has forgotten its adoptions.
  A former directory that loses its catalog stays adopted.
- **Cost.** One more listing per former directory in each request and operation.
- **Test.** `RepositoryAttemptTest.secondRestoreOfABackupListsEachRemainingSnapshotOnce`
- **Script.** `system-tests/cases/snapshots/archive_1_second_restore_lists_snapshot_twice.py`
