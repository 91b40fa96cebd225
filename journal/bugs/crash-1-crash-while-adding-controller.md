# crash-1: a crash while the second controller is added makes the first discard its current Raft files

Status: fixed

- **Found by** a model tester of crashes, on real processes. Kind: lost data. Trigger: a SIGKILL or a power loss between the replication and the commit of the entry that adds the second controller.
- **How it showed.** The first controller moved its files to `raft-abandoned-*`, with an index that it had acknowledged since. No leader was elected.
- **Cause.** The check of [store-2](store-2-disk-from-before-growth.md) compared the peer's last logged members with the local last applied ones.
- **Fix.** It now compares the other way round. A peer says whether its membership is uncommitted, and the local members come from the log. That also covers a crash during a replay, which leaves old members in the `members` file.
  A peer with an uncommitted membership accepts the first controller's answer to its poll, and that controller's log then replaces the entry.
- **Rejected.** *Never abandoning a log with a higher term.* An old disk raises its term with each start.
- **What remains.** A volume snapshot from inside that same window, or a peer that crashed inside it, hides an old disk from this check. A peer of 0.4.0 does not say that its membership is uncommitted.
- **Test.** `system-tests/cases/controllers/crash_1_power_loss_while_adding_controller.py`.
