# takeover-3: each change of a follower's Raft leader restarts the wait for the dark leader, so the takeover can exceed a minute

Status: open

- **Found by** a model tester of takeovers.
- **Kind:** broken promise (no region takes writes). **It takes** several faults: the leader's outage, and changes of a follower's Raft leader that are under 15 s apart.
- **Promise:** "Writes resume a few seconds after the 15 s lease has expired". journal/region-failover.md admits "up to 15 s more". The manual has no exception.
- **Steps**: three regions of three nodes. Kill home. Suspend west's Raft leader for 3 s every 12 s, six times. West keeps a majority, and east has no fault.
- **Expected:** a write within 60 s. **Got:** 86.9 s, which is 15 s after the last change. The delay has no bound while the changes continue.
- **Repeated** 2 of 2. The control, which suspends another controller of west, passed 2 of 2 with 16 s.
- **Cause** (read, and matched by the times): a new controller assumes that a grant was just made (`OwnGrant` and the constructor of `ElectionTimer`). The time for which its predecessor saw no request is lost, and both survivors must vote.
- **Suggested fix** (not tested): once the leader has been silent for a few seconds, store that, with the time that remains of the grant. A renewal then waits for one commit that removes the entry. A new controller continues from the stored remainder.
- **Same mistake** (read): `ElectionTimer` waits a full lease even if the stored grant has already expired and was removed. This may be why overload-3 saw no promotion while both followers' Raft leaders changed.
- **Test.** `system-tests/cases/controllers/takeover_3_controller_changes_postpone_takeover.py`.
