# snapshot-10: another cluster's corrupt catalog blocks the whole repository

Status: fixed

- **Found by** a model tester of snapshots. Kind: no backup and no restore. It takes one changed byte in a shared repository.
- **Cause.** Every endpoint began with a listing that failed if any cluster's catalog did.
- **Fix.** A corrupt catalog is [rebuilt](known-18-snapshot-shares-damaged-object.md). Another cluster's that is denied, archived or of a later format is listed under `failures`, and a name that is not found then gets 503 instead of 404.
- **Test.** `RepositoryAttemptTest.unreadableCatalogOfAnotherClusterIsReported`
- **Script.** `system-tests/cases/snapshots/snapshot_10_other_catalog_blocks_restore.py`
