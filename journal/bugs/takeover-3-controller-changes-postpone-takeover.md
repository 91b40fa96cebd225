# takeover-3: each change of a follower's Raft leader restarts the wait for the dark leader, so the takeover can exceed a minute

Status: fixed

- **Found by** a model tester of takeovers. Kind: no region takes writes.
- **How it showed.** Home is killed, and west's Raft leader is suspended for 3 s every 12 s. The first write came after 86.9 s, which was 15 s after the last change.
- **Cause.** A new controller assumed that its predecessor had just renewed the grant, and both survivors must vote.
- **Same mistake.** A new controller also waited a whole lease after the grant had been removed, began the wait after a boot again, and deferred its election by 5 s for the votes that had begun the current epoch.
- **Fix.** After 5 s without a renewal, `OwnGrant` stores what remains of the grant as its duration, and updates that every second. A renewal restores the duration, and waits for that commit.
  A follower's `ElectionTimer` starts from the stored duration, and waits 3 s at least. `BootWait` stores its progress every second, with the boot's id. The script's takeover takes 19 s.
- **Compatibility.** Earlier releases read the shorter duration correctly and overwrite it with a renewal, so it needs no feature level. They ignore a boot's progress, and wait longer.
- **Rejected.** A separate field for the remainder would need a capability. Storing every renewal costs 2.5 Raft entries a second, and a slow disk would cost the lease.
- **Cost.** Up to 10 small Raft entries per member and outage, and 15 per boot. A controller that lasts under 5 s after the leader's last request stores nothing.
- **Tests.** `FailoverAgentTest.changesOfTheControllersDoNotRestartTheWaitForTheLeader` and `renewalRestoresTheDurationThatTheNextControllerWaits`.
- **Script.** `system-tests/cases/controllers/takeover_3_controller_changes_postpone_takeover.py`
