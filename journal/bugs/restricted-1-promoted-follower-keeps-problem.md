# restricted-1: a promoted restricted follower keeps the health problem of a restored leader

Status: open

- **Found by** a model tester of the fixes of searches, on real processes. Kind: wrong report, after a restore and a forced promotion. The fix of core-4 caused it.
- **How it shows.** A restricted follower reports that its leader was restored to below its epoch. It is promoted with `force`, and gets `accept_loss`. The problem stays.
- **Cause, by reading.** A promotion does not clear `restored_leader`, `FollowingProblems.findProblem` does not check the role, and `accept_loss` on a leader does not reach `AbandonedTails`.
- **Not yet tried.** Clear the record at a promotion. By reading, it may also stay if the follower gets an unrestricted certificate, and `accept_loss` would then remove all followed indices.
- **Test.** `system-tests/cases/security/restricted_1_promoted_follower_keeps_problem.py`.
