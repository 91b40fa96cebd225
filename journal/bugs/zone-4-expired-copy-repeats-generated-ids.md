# zone-4: a second unfollowed copy repeats the generated ids of one that retention has deleted

Status: fixed

- **Found by** a model tester of the `unfollow` fixes.
- **Kind.** Wrong answer; a request for the deleted document deletes an acknowledged one. Trigger: plain use of `unfollow` and a policy.
- **Promise.** The generated ids, tokens and `_primary_term` values of two histories never compare equal (tail-recovery.md).
- **How it shows.** East unfollows an index and writes a document. A policy deletes that copy, and east follows and unfollows the index again. The next
  document gets the first one's `_id`, `_seq_no` and `_primary_term`, and a conditional delete of the first removes it. Release 034bf420 has it too.
- **Cause.** The fix of [workload-3](workload-3-second-copy-repeats-origins.md) covers only a user's deletion. `Retention.removeExpiredIndex` does not call
  `UnfollowedCopies.renewLocalBranch`.
- **Fix.** It does so for an unfollowed plain index. Retention never deletes a whole stream.
- **Cost.** One incarnation for each such expiry.
- **Script.** `system-tests/cases/catalog/zone_4_expired_copy_repeats_generated_ids.py`
