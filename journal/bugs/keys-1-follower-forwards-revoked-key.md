# keys-1: the leader stores a forwarded write whose key it has revoked

Status: fixed

- **Found by** a model tester of access control. 034bf420 has it too.
- **Kind.** Access. Trigger: plain use.
- **How it showed.** Home revoked a key (200). Of 246 writes with such a key that directly followed, 28 got 201, all through a follower.
- **Cause.** Only the follower checked the key, against a catalog that lags.
- **Fix.** From feature level 3 on, a forwarded request names its key, with a hash of the catalog entry. The leader checks it once it holds its leases
  (`Revocations.checkForwardedCredential`). It answers 401, or 503 while a member that may hold the key has yet to report. The admin secret and a follower's
  local keys are not sent.
- **Same mistake.** The forwarded deletions of `_delete_by_query`, and a restored leader, which refused keys only in direct requests. Both take the same check.
- **Cost.** An optional field in `LeaderWriteRequest`, and one hash of the entry on each side.
- **Test.** `RevocationsTest` and `system-tests/cases/security/keys_1_follower_forwards_revoked_key.py`.
