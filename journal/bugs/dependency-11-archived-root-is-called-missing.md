# dependency-11: for an archived root, the error tells the operator to delete the intact snapshot

Status: fixed

- **Found by** a model tester of libraries and services, by reading. Kind: advice that loses data. It takes a lifecycle rule or an archive tier on the bucket.
- **Cause.** `S3ObjectStore` reads an archived object as a missing one, which is right for the live store, where the primary uploads it again.
- **Fix.** `CommitRepository.isArchived` looks the object up in a listing, which also covers the tiers that do not show their class. The error then asks to retrieve it. An archived catalog is never rebuilt.
  Every other message says "missing or archived".
- **Test.** `RepositoryAttemptTest.unreadableRootStopsNoLaterOperation`
- **Script.** `system-tests/cases/objects/dependency_11_archived_root_is_called_missing.py`
