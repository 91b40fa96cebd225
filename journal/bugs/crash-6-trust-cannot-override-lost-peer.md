# crash-6: `_trust_local_log` cannot override a controller that answered the poll and then died

Status: fixed

- **Found by** a model tester of crashes, on real processes. Kind: hang. Trigger: all controllers crash while the leader has an uncommitted entry, and that controller dies again during the first election.
- **How it showed.** The two intact controllers elected no leader, also after the call, and had no `problem`.
- **Cause.** `VoteGuard` required the dead peer's entry of every candidate, for the rest of the boot.
- **Fix.** A controller whose log is behind keeps polling while it knows no leader. If no answering controller has the entry, the `problem` names it, and the call lowers the requirement to the best log that still answers. It never lets empty logs found a cluster.
- **Rejected.** *Lowering it without the call.* Both survivors may be old disks, and the entry committed.
- **Test.** `VoteGuardTest.trustOverridesTheLogOfAPeerThatNoLongerAnswers`, and `system-tests/cases/controllers/crash_6_trust_cannot_override_lost_peer.py`.
