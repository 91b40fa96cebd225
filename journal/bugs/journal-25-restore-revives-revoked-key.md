# journal-25: a revoked key works again after a restore

Status: fixed

- **Found by** a model tester of the admitted limits, at 034bf420.
- **How it showed.** In a group, a key was revoked (200). Home was restored and got `mark_restored` before it reached the others. 39 of 39 searches with
  the key got 200.
- **Cause.** Authentication read the local catalog, although the cluster knew that it had lost part of it.
- **Fix.** A cluster that learns of its restore answers 503 to API keys (`Revocations`). A leader does so until it has merged the changes of every member
  that is not excluded, and a follower until it has mirrored a leader that has no such doubt. `accept_loss` ends the wait. The admin secret keeps working.
- **Same mistake.** A restored follower. A new leader relied on one member's changes for what a majority had acknowledged; if that member was restored,
  it now waits for the others too. restore-2 has the restores that nobody detects.
- **Cost.** After a restore, clients with keys get 503 for as long as a member is dark and its loss is not accepted.
- **Test.** `RevocationsTest`, `CredentialAuthorizerTest.restoredClusterAcceptsOnlyTheAdminSecret`, and
  `system-tests/cases/journal/journal_25_restore_revives_revoked_key.py`.
