# known-5: a write voids a deletion that its cluster lacks

Status: open

**This is a limit of the design.**

- **Found by** a model's review of the admitted limits, and shown on real processes. Kind: deleted data returns.
- **Trigger.** Without a group, or after a restore or `force`, a leader acknowledges the deletion of an index. A later leader that lacks the deletion writes to that index, or joins it with another index of its name.
- **How it shows.** The index stays in every region, with the documents from before the deletion.
- **Why it cannot be prevented.** Without a group, the deletion would have to wait for the follower, so one dark follower would stop deletions and retention until the leader's disks are full. Or the successor would have to
  refuse writes until it has heard from the old leader, against the promise that it takes them at once. In a group a majority holds each deletion, and this does not occur.
- **Why the merge cannot repair it.** Deleting the whole index loses writes that were acknowledged after the deletion. Deleting only the older documents does so too: the successor has acknowledged updates of them, conditional writes,
  and replays that got 409 or `noop` because the document existed, after which their senders discarded them.
- **What is reported.** It was silent. The leader's health now lists such indices and streams as `voided_deletion`, until they are deleted again or the generations concerned expire. It derives that from the tombstones, so it covers earlier merges too.
  The status stays green, because keeping the index is a valid choice. The report for a joined index, as after a forced leader's deletion, has no test on real processes.
- **How to avoid it.** Form a group, and delete the reported index again.
- **Script.** `system-tests/cases/journal/known_5_write_voids_deletion.py`, which also requires the report.

## Review

A model that had not written the argument tried to refute it. It stands. Tried by reading: deleting the documents from before the deletion that the successor never wrote. A replay that got 409 for one of them has been discarded by its sender, so that loses events. The merge is the first moment at which the case can be detected, and health reports it from then on.
