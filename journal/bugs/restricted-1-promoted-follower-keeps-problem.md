# restricted-1: a promoted restricted follower keeps the health problem of a restored leader

Status: fixed

- **Found by** a model tester of the fixes of searches, on real processes. Kind: wrong report, after a restore and a forced promotion. The fix of core-4 caused it.
- **How it shows.** A restricted follower reports that its leader was restored to below its epoch. It is promoted with `force`, and gets `accept_loss`. The problem stays.
- **Cause.** A promotion does not clear `restored_leader`, `FollowingProblems.findProblem` does not check the role, and `accept_loss` on a leader does not reach `AbandonedTails`.
- **Same mistake.** The record also stayed if the follower got an unrestricted certificate. `accept_loss` would then have removed all followed indices.
- **Fix.** Entering an epoch clears the record. `AbandonedTails.getRestoredLeader` returns it only for a restricted follower, and all readers use that.
- **Tests.** `AbandonedTailsTest.restoredLeaderCountsOnlyForARestrictedFollowerInTheSameEpoch`, and `system-tests/cases/security/restricted_1_promoted_follower_keeps_problem.py`.
