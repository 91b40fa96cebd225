# retest-5: a restore of the global state deletes an index whose policy was missing

Status: fixed

- **Found by** a model tester of the holds of [admin-3](admin-3-restore-releases-retention-holds.md), on real processes. Kind: lost data, which can be undeleted for 24 hours. It needs no fault.
- **Promise.** A restore with `include_global_state` holds the indices whose policy it shortens, as a merge does, and a missing policy is the longest (lifecycle.md).
- **How it shows.** `orders` names a policy that does not exist, and so is kept. Another index is restored with the global state of a snapshot that has a policy of that name. `orders` is older than its `min_age`, and is deleted at once.
  A joiner's adopted indices are in that state too.
- **Cause.** `RetentionHolds.holdShortenedIndices` returns if the policy was missing, because that "has promised no retention". `RetentionGuard` and the manual rank it as the longest.
- **Fix.** That exception is gone. The indices of the same request are published later, and so are not held.
- **Test.** `system-tests/cases/snapshots/retest_5_restored_policy_deletes_kept_index.py`
